# A reused inode number hid a restore

**Found by** an independent tester (a model), from the code. A developer (a model) showed it on real processes, with `statx` disabled.

**Symptom.** On a file system or kernel that reports no birth times, an authority whose anchor had been deleted and restored did not
fence. On ext4, the first new file took the deleted one's inode number. A [quorum on such backups](bug-quorum-on-old-backups.md) can fork the ledger.

**Cause.** Without a birth time, the identity of the anchor was only its inode number.

**Fix.** The inode's generation then takes the place of the birth time. The two are never compared with each other, so a kernel that begins to
report birth times fences nobody. Stored records keep their encoding.

**Test.** `copy_with_a_reused_inode_number_and_no_birth_time_is_another_file`. It fails without the fix, but only where the temporary directory has generations.
On ext4 it requires them, so that a broken request cannot pass for a file system without any.

**Cost.** One `unsafe` call, because the system-call library has no wrapper for this request.

**What remains.** A file system that reports neither and reuses inode numbers, as an NFS mount may, is like a block-level copy.

**Birth times on Btrfs.** A code review (by a model) asked whether they can change. On Linux 7.3 they did not, in four images of a mounted volume that were taken
just after an empty file was created, synced or renamed as an anchor is. Kernels without commit 1ef94169db09 (July 2025, "btrfs: populate otime when logging an inode item")
lose the birth time of an inode that only the fsync log holds. By that commit's description, a power loss before the next transaction commit after an anchor's
creation would fence the authority. That is safe, and was not reproduced for lack of such a kernel. Ignoring a birth time of zero would let a copy pass, so nothing changed.
