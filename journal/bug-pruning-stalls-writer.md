# A long retention period made each pruning stop the mirror

**Found by** a code review (by a model) of what grows with the history.

**How it showed.** By calculation: a pruning covers an eighth of the period, which is about 12,000 chunk files for seven days at full load.
Removing one took 19 to 41 ms on a busy virtual machine with ext4 and `discard` (20 files). The mirror would store nothing and answer `behind`
for about five minutes, and all mirrors with the same period prune at about the same certified time.

**Cause.** The store's only writer removed every file before its next commit.

**Fix.** If more than 16 files of one kind are obsolete, they go into a queue that another thread empties. The writer takes part only while
space is low. A start already removed what lies before the base, so the queue need not be durable. A skip to a snapshot uses it too.

**Tests.** `crates/storage/tests/storage/obsolete_files.rs`.

**Cost.** The space returns later, and memory holds the queued paths.
