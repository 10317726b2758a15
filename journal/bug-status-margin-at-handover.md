# `status` showed a negative margin at every era change

**Found by** a tester (a model) that followed the manual: it upgraded a ledger of each earlier release in place, and then made eleven changes of the era
under about 2,000 updates/s. No verified read and no `submit` failed, and the slowest took 1.4 s. But `status`, run just after `era submit`, printed `margin -2`.

**Cause.** A member stays ready through a handover, in the phase `starting` and without a problem. The client takes a reply without problems for one of version 0.1.0,
and inferred `not_voting` from that phase. The test of handovers polled `/readyz`, which was right, and not the library.

**Fix.** The inference skips a member that is in a handover. That test now also reads status.

**The same pass found:**

| Fault | Now |
|---|---|
| `era propose` accepted `0.0.0.0:7400`, which the manual's recipe can copy from `peer_address`, port 0, and two moves of one authority | Refused |
| `era show` and `approve` listed the signers of a file that had been edited since, because signatures were checked only once a quorum had signed | Each signature is checked first |
| A mirror whose certificate's operator key was retired reported a TLS error for each authority, and at a restart only a bad signature | Both name the retired key |

**Not traced.** Three of 137 starts of a new ledger took over 8 s instead of 3.5, at low priority on a machine with five times more runnable threads than cores. None of 120 at normal priority took over 5 s.
