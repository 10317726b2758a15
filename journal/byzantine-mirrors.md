# Limits on Byzantine mirrors

A model that had not written the sync code read it against the promises of bounded catch-up and fair shares, and
traced three gaps. Each was reproduced by a test in `crates/simulator/tests/sync` that fails without its fix.
All figures are **simulated**, on virtual time.

## Windows were credited before verification

The machine closed a request, recorded its latency and grew the next window, and only then decided whether the reply
was worth verifying. A certificate numbered 0 made the window look useless, so its sender was never penalized and kept
the best rank. Now every requested window is verified first.

| catch-up over 5,000 checkpoints, with one faulty mirror | time |
|---|---|
| it is silent | 2.6 s |
| it sends such windows after 280 ms, before the fix | 10.5 s, no incident |
| the same, after the fix | 2.9 s |

Rejecting only an inverted range would have left unverified late replies able to change the next window's length.
The price is the verification of duplicates, which the mirror's own requests bound. Its CPU time was not measured.

The first test failed for the wrong reason: with 100 checkpoints the faulty mirror caused no incident with the fix
either, apparently because the authorities delivered everything before it was asked.

Valid windows that arrive just in time also raise the timeout, up to 20 s. A thin link looks the same. We guessed that
12 mirrors which answer with only 16 manifests, ever more slowly, would keep a gap open for good, and capped the timeout
of a starved mirror at 2 s. The guess was wrong: of a gap of 3,000 checkpoints, 108 were left after 60 s without the cap
and none with it, because a starved mirror asks an authority next. The cap was dropped, and the test kept.

## Invalid proofs had no consequence

Back-offs lived in the peer table, and an authority's table holds no mirrors. So a mirror could make it verify eight
invalid proofs a second, with no incident. An unsolicited `Updates` reply with a contradictory claim was a second way in.
Both now pass through one function, which keeps its own 60 s back-off per identity and ignores banned senders.
The table's *withholding* mark was not reused, because honest slow peers get it too.

## Feed children

Nearly every request of a child on the live lane had priority and bypassed the congestion window.

| a child that acknowledges nothing, served in 0.2 s | before | after |
|---|---|---|
| one full correction of 5,000 updates | 2.92 MB | 2.92 MB |
| 20 copies of it | 12.6 MB | 2.92 MB |
| 20 pulls that each name one digest 512 times | 5.29 MB | 0.26 MB |

Two rules were considered and not built. The existing *redundant* and *flooding* marks do not track pulls, and they
flag an honest child whose reconciliations are out of order. A byte allowance needs a reply's size, which is known only
after the request has been queued. The chosen rule uses the fact that honest pulls already ascend: one digest per child
and checkpoint shows whether a pull is new. A flooding child keeps the exemption, since it is bounded.

A ban now ends a subscription. **Slots still do not rotate**, and rotation was not built. An attacker may send 80
subscriptions a second, while an honest mirror first has to learn of a free slot, so rotation alone would move slots to
attackers. A lottery would be fair, but would regularly detach honest subtrees of up to 31 mirrors. Losing every slot costs
latency and authority bandwidth: without any feed, 30 mirrors store a checkpoint after 402 ms instead of 38 ms, and take 97%
of their bytes from authorities instead of 5%. A test checks that 12 mirrors stay current with all slots occupied.

## Cost of the three fixes together

`cargo test --workspace --test sync -- --ignored prefetch_beats --nocapture` gives the same live latency before and
after: 38 ms with an exact feed, and 68 ms with a correction.

The herd was **scaled down**, since the default size takes too long on a shared machine:

    quorumsync-harness bench herd --cases zone,flood --mirrors 120 --outage-s 120 --chunk-kib 1280 --seeds 1,2,3

Every figure of `zone` is the same before and after. `flood` varied, so it ran on seeds 1 to 9:

| | before | after |
|---|---|---|
| slowest mirror, as a multiple of the floor: mean (range) | 1.22 (1.06 to 1.39) | 1.19 (1.06 to 1.46) |
| survivors' lag p99: mean (range) | 236 ms (192 to 286) | 238 ms (199 to 286) |
| survivors current | 100% | 100% |
| busiest authority: median (highest) | 265 Mbit/s (281) | 265 Mbit/s (317) |

That authority exceeded 270 Mbit/s on one seed before and on three after. The cause is unknown.
