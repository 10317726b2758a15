# Audits and manifests broke the feeds of thin chains

**Found by** the overload sweep, in seed 24: links of 7 Mbit/s for a ledger of 4. It failed whenever the timing changed, with 2 to 24 mirrors behind.

**Cause.** The chains had no slack even without an overload. The 24 mirrors audited six chunks a second, and a few at one root delayed its feed by 500 ms, which suspends it.
Every mirror below then fetched the gap, and so delayed further feeds. Mirrors below the first few relays also requested each manifest, since the push was 150 ms late. Once
they followed only their parent and the authorities, those requests took over a quarter of the ledger's rate from one root. A server's minimum rate, here more than its link's spare rate,
keeps it from deferring either.

**Fix.** A mirror whose feed takes 45% of its link audits four times more rarely, and waits one checkpoint interval longer for a push.

| time until all are current | seed 24 | seed 4 |
|---|---|---|
| neither | never | 65 s |
| the longer wait | 41 s | 54 s |
| rarer audits | 32 s | 77 s |
| both | 25 s | 54 s |

**Test.** `fixed_seeds_of_the_sweep_end_with_every_mirror_current_and_no_penalty`.

**Cost.** Such a mirror finds a faulty server later, and deep in a chain it stores a checkpoint up to 250 ms later.
