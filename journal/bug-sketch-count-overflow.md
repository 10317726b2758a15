# A sketch with extreme counts crashed a mirror

**Found by** the test `promises_hold_against_servers_of_wrong_data`, on real processes. No release had it.

**Symptom.** An honest mirror exited with "attempt to multiply with overflow".

**Cause.** A new rule, which spares a relay an incident, multiplied the estimated size of a difference by four. The sender's cell counts
decide that estimate, up to `usize::MAX`.

**Fix.** The rule divides the number of cells instead. The other two uses of the estimate cannot overflow.

**Test.** `sketch_with_extreme_counts_falls_back_to_chunks`.

**Cost.** None. No attempt failed.
