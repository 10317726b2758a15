# A write recreated the directory of a detached archive

**Found by** an independent tester (a model), in one of five detachments.

**How it showed.** An archive's directory vanished between the check of `archive.json` and a write, which created it
again on the parent's device. After a restart the node claimed that directory as a new archive, filled it, and pruned.
The returning volume would hide those segments.

**Cause.** `object_store` creates every missing parent of a file, the archive's root included.

**Fix.** `crates/archive/src/directory.rs` writes the files, and creates directories only below the root. A write without the
root fails as unavailable, and is retried.

**Options that lost.** Refusing a location that has segments but no `archive.json` would break the documented handover
to another node, which deletes that file. Another check before the write leaves the race, and a cleanup after it does not survive a crash.

**Tests.** `write_to_a_detached_directory_does_not_create_a_new_archive` in `crates/archive/src/marker.rs`.

**Limits.** If `url` is the mount point itself, an unmounted volume leaves an empty directory, which is taken for a new
archive; the docs ask for a subdirectory. A write now syncs each directory up to the root, as its read-back does.
The write rate was not measured again.
