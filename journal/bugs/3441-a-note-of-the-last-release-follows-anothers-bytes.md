# 3441: a stream that 0.2.0 has left can follow another writer's bytes

**Found by** a fixer of the mount, while narrowing what the fix of [2832](2832-a-version-without-its-fork-passes-for-another.md) leaves.

**How it shows.** A mount of 0.2.0 has saved exactly two parts of `job > f`, and ends with the rest in its spool. The second part is lost in a restore or a promotion. Another writer, without `O_APPEND`, then writes exactly as many bytes at the end of the file. The next mount adds the stream's rest to those, with no error.

**Cause.** The note names the version that it follows by its id and its length, and both are the same again. A later append would have begun a branch, which shows the loss, but a file's first append begins none.

**Given up.** The note and the file's entry have the same kind of contents as when nothing of this file was lost, and 0.2.0 has recorded nothing else by which to compare them. So a mount can only save both or refuse both. To refuse both would fail every sound stream of two parts that waits through an upgrade, in any cluster that has ever lost a write, which breaks M25 far more often. Notes of this release have the fork.

**Test.** `nor_is_it_if_its_first_append_is_lost_and_another_writes_as_much_at_that_offset`, which is expected to fail.
