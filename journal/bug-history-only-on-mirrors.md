# The ledger stayed halted although a connected mirror held what it lacked

**Found by** an independent tester (a model), who restored a cluster from a copy whose gap only a mirror could fill. A review of the
simulator's tests (by a model) found that they accepted the same halt below checkpoints that only a mirror held.

**Cause.** An authority's only peers were the other authorities. The operator had to import the mirror's store.

**Fix.** An authority takes a random sample of 32 registered mirrors as peers once its oldest repair has not advanced for 3 s, or once
neither its store nor its target has for 3 s while it is behind. Every 8 s it draws a new sample, and keeps the eight that deliver most.
It drops them all when the repairs are done and the store has reached that target. Their data is verified like any other.

**Options that lost** (by argument).
- Mirrors as permanent peers. The scheduler prefers them, so faulty ones would delay every catch-up of an authority.
- Falling back whenever the store stalls. A full link or a partition does that too; a frozen target limits it to a halted ledger.
- Falling back only if no authority advertises the data. The store with the gap advertises it, and so would a faulty authority.
- Dialing the mirror. An authority would connect to addresses that any mirror names, and may have no route there. The mirror opens its
  two other lanes when an authority follows it.

**Tests.** `gap_that_only_a_mirror_can_fill_needs_no_import`, and the runs without an import in
`ledger_resumes_from_the_store_of_a_mirror_after_a_quorum_is_wiped` and `unfencing_with_or_without_an_import_*`. All failed before.
`unfencing_below_the_height_of_a_mirror_*` now lets only the mirror's certificate through, and `second_init_of_every_authority_*` requires the
authorities to fetch the history and stay halted.

**Cost.** While a repair is stuck, faulty mirrors can slow that authority's other downloads as they can a mirror's. An unfenced quorum now resumes
from a later checkpoint than `--checkpoint` if a reachable mirror holds it, as it already did if an authority did.
