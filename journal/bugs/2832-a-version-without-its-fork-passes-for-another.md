# 2832: a version without its fork passed for another

**Found by.** The author of the fix of [2103](2103-a-lost-version-passed-for-the-survivors.md), which left it.

**Showed.** After a rejoin or a restore, a save could follow a version whose last append had been lost, and was taken onto another of the same length. It took a version from a mount's spool, from the answer to a repeated request, or of a file that its writer may not read.

**Cause.** None of those three had a fork, and an unknown fork counted as equal to any.

**Fix.** Each of the three now has one.

- A note in the spool is encoded as a message is, so its versions keep their forks. A mount that takes up such a note checks them, if the cluster has ever lost writes.
- A stored outcome has no fork. So a client that gets one looks the file up as of that save, and takes the fork from there.
- A veiled entry shows the fork to a user who may write the file.

And a version whose fork is still unknown no longer passes. A client that has outlived a loss gives `ESTALE` for it, if the file has been appended to.

**Options that lost.** Storing the fork in each outcome would save the lookup, but would wait for `finalize`, and cost eight bytes for every append. It was not built.

**Cost.** One lookup after a repeated append, and after every append while the servers still run 0.2.0. A client that has outlived a loss makes one before every conditional save.

**A note that a mount of 0.2.0 has left** has no fork. At first it was saved as that release would have saved it, since to refuse them all would fail sound streams at the upgrade. It is now refused, in a cluster that has lost writes, if the file ends with an append by `O_APPEND`, which such a stream never makes, or with bytes that were added after a loss. The stream's rest then becomes an unfinished version. A log is not concerned, since its lines go on the end of any version. The one case that this cannot tell is [3441](3441-a-note-of-the-last-release-follows-anothers-bytes.md).

**Test.** `nor_is_one_whose_fork_is_unknown` and the tests after it in `primary_changes/old_clients.rs`, and `a_version_in_a_note_keeps_its_fork`.
