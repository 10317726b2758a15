# `admitted/` grew under frequent restarts

**Found by.** A code review (by a model).

**Symptom.** In a test, processes that each ran for less than `max_ttl_ms` never pruned the log.

**Cause.** A process knew the times of its own segments only.

**Fix.** A start dates each earlier segment by the expiry of its first update.

**Tests.** `expired_ids_are_pruned_although_no_process_runs_for_max_ttl_ms`.

**Cost.** A start decodes one more record per segment.
