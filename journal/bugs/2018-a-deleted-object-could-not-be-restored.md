# 2018: a deleted S3 object could not be restored

**Found by.** The review of f470ff93.

**Showed.** After the delete of a prefix's last object, `restore` said "no such file or directory", while `history` listed the version.

**Cause.** The gateway had pruned the directory, and a plain restore looked only in the one that the path leads to now.

**Fix.** If that has no version, the restore takes the last one that `history` finds, a file or a directory, and makes the missing directories again.

**Options that lost.** Never pruning would keep every prefix that was ever used in the listings; it was not built. A first draft failed the simulator, whose model takes a restore for one step. The simulator now calls `restore_in_place`, which is that step.

**Cost.** A restore that finds nothing makes a few more reads. A user who does not own the file gets a copy, as with `--at`.

**Test.** `2018-s3-deleted-object-cannot-be-restored.py`, `keeper/random_past.rs`.
