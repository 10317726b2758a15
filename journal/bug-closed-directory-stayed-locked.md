# A closed data directory stayed locked

**Found by** a run of CI, in which a test could not open a directory that it had just closed.

**How it showed.** `DataDirectory::open` failed with `Locked` now and then, while another thread of the process started a child.
A node opens its directory once, so only tests and other programs that use the library could meet it.

**Cause.** An `flock` belongs to the open file description, and closing releases it only with the last descriptor. A child
has a copy of every descriptor from its `fork` until its `exec`.

**Fix.** The guard unlocks before it closes, which ends the lock for every copy.

**Test.** `a_directory_is_unlocked_although_a_forked_child_still_has_its_descriptor` in `crates/storage/tests/storage/directory.rs`
blocks a child before its `exec`. Without the unlock it fails with `Locked`.

**Cost.** One system call.
