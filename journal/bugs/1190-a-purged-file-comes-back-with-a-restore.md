# 1190: a file that was purged in the lost time is listed again, and cannot be read (open)

**Showed.** In the simulator, with two replica sets. A file's name is in one, and its record in the other. After the first is backed up, the file is removed, its retention ends and its blocks are erased.
The first set is restored. It lists the file, every read says "retry", and `check` names it. It takes a backup that is older than `retention`.

**Cause.** The restore lost the removal, and the erasure is not lost with it. Nothing that was owed is gone, and no read gives wrong bytes.

**Why there is no fix.** The file would have to be readable, or not listed.

- *Readable.* Its blocks are erased before the restore begins, and no node knows which backups exist. So only a cluster that never erases could promise that. An operator has the same by a `retention` above the age of every backup.
- *Not listed.* The removal was logged only in the lost entries. The home keeps nothing of a purged file, so it looks like a file whose record was lost ([827](827-a-moved-file-loses-its-record-in-a-restore.md)), and that may have blocks and later appends.
  A note of each purge would tell them apart, but it would have to be kept for good, and is itself lost if the home is in the restored set. Then only the missing blocks are left to go by, and a name must not be dropped because disks are away.

Nothing was built.

**Test.** `a_file_that_was_purged_in_the_lost_time_is_readable_or_not_listed` in `keeper/branches.rs`, which is expected to fail.
