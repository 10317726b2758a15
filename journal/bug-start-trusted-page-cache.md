# A start took cached bytes for durable

**Found by** a code review (by a model).

**How it showed.** By reading: a start synced only the newest files, so a power loss could remove older ones of a fresh
copy. After a failed fsync, the kernel marks pages clean that the device lacks, and a restart read them.

**Cause.** A start assumed that a node had written and synced every older file.

**Fix.** It syncs every log segment and its snapshot, and evicts their cached pages, before it relies on them.

**Tests.** The copies of `crates/storage/tests/storage/copies.rs` are unsynced, and lose power once they count as
complete. No test covers the eviction, which needs a device that fails writes.

**Cost.** One fsync per file at each start, and a replay that reads from the device.
