# 1001: a restore leaves a file with two names, and removing one erases the other

**Open.** The runbook has warned of it, but it was not listed as a bug.

**Showed.** In the simulator, with two replica sets. A file is in the first at its backup, and is then moved to the second. After the restore both list it. The old name is removed, and once `retention` has passed the new one cannot be read.
To replace a name is to remove it. Appends by one name also [displace those by the other](997-an-append-after-a-restore-spoilt-its-file.md).

**Cause.** A file has one owner, whose pruning purges it. The restore brought back an owner that had handed the file on.

**Considered, and not run.**

- *Have the home ignore the purge of a version that is older than one which the pass of [827](827-a-moved-file-loses-its-record-in-a-restore.md) saw.* If the move is made again, the newer version is replaced by the older, and is purged.
- *Have that pass find the ids with two owners, and never purge those.* That should stop the erasure, but not the appends. No table leads from an id to an entry, so it takes a second scan, and memory for every file that has changed since
  the idlest shard's last write. Every power cut would pay for that, unless moves of files were added to the checksums of [991](991-paths-by-a-tree-that-lost-writes.md) to show when one was really lost.

**Test.** `a_file_that_a_restore_has_left_with_two_names_outlives_the_old_one`, which is expected to fail.
