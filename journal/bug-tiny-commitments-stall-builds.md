# Tiny withheld commitments delayed each checkpoint by 4 s

**Found by** a code review (by a model). A test with one authority, scripted faulty leaders and real servers of pulls confirmed it.

**Symptom.** Faulty leaders fill their cuts with commitments of one update, which only f + 1 honest voters get. The other honest authorities
must pull them all before they can sign, and their signatures are needed if the faulty withhold theirs. A build waited 3.9 s in a
committee of 4, and 3.2 s in one of 40.

**Cause.** Allowances count updates and bytes, so one stream could take every entry of a cut. A peer served only twice the commitments
that an honest stream makes, 52 a second with 4 authorities. No `Have` lists a commitment that voters pulled, so requests went to random peers.

**Fix.** A cut holds at most two seconds of an honest stream's commitments for each owner. A peer serves as many as it may be asked for,
125 a second. The signers of a checkpoint count as holders, and every second attempt goes to holders.

Rejected by argument: a minimum charge per entry, which would overdraw honest streams with uneven load; and a limit that follows the cut's
timestamp, which advances in steps of up to 250 ms and would delay honest commitments.

**Tests.** The two `tiny_commitments_*` tests in `authority/tests/authority/withholding.rs`, with limits of 0.5 and 1.2 s.
`full_cut_may_omit_an_entry_only_if_its_stream_has_an_equal_share` needs a higher stream rate now, since 13 streams could no longer fill its cut.

**Cost.** A stricter validity rule. A faulty peer can cause 125 signatures a second instead of 32 to 52.

An upgrade can meet a notarized cut that breaks the new rule. It does no harm, since voters validate only the proposal and not its ancestors
(`notarized_cut_above_the_limit_of_one_stream_is_extended_and_built`).
