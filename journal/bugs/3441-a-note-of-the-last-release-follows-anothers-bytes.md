# 3441: a stream that 0.2.0 has left can follow another writer's bytes

**Found by** a fixer of the mount, while narrowing what the fix of [2832](2832-a-version-without-its-fork-passes-for-another.md) leaves.

**How it shows.** A mount of 0.2.0 has saved exactly two parts of `job > f`, and ends with the rest in its spool. The second part is lost in a restore or a promotion. Another writer, without `O_APPEND`, then writes exactly as many bytes at the end of the file. The next mount adds the stream's rest to those, with no error.

**Cause.** The note names the version that it follows by its id and its length, and both are the same again. A later append would have begun a branch, which shows the loss, but a file's first append begins none.

**Two histories look the same.** The note and the file's entry are as they would be if nothing of this file had been lost, and 0.2.0 has recorded nothing else by which to compare them. So a mount can only save both or refuse both. At first we saved both, since sound streams would fail too.

**Fix.** Refuse both. In a cluster that has ever lost writes, a version without a fork follows no file that has been appended to. The stream's rest becomes an unfinished version, so no byte is lost. That deletes the two special cases of 2832. Logs are not concerned, and neither are notes of later releases, which have the fork.

**Tests.** `nor_is_it_if_its_first_append_is_lost_and_another_writes_as_much_at_that_offset` was the expected failure. `a_stream_that_has_lost_nothing_goes_on_only_with_its_fork` now demands the refusal.
