# 914: a region's old report of its copies counted for files that it lacked

**Showed.** The primary died while another region was copying, and was restored from a backup. `sync --contents` there then returned 0 for five new files of which it had no block, and they were never copied.
In the simulator, the same happened to copies that rolled-back disks lost while the primary could not be told of them.

**Cause.** A storage node remembered the numbers of the chores that it had done until it could report them, however long that took. A restored shard gives out the same numbers again.
And the audit of a suspect volume skips files whose chores are still queued, so nobody looked again at a copy that was reported after it.

**Fix.** A report names each chore's file beside its number, and the shard drops a chore only if both match. After a report has failed, the node waits until the shard answers again,
and then asks the disks about those files once more before it reports them.

**Test.** `914-restored-primary-takes-old-copies-for-new-ones.py`, `so_is_a_copy_that_they_lost_before_it_could_be_reported`, and one more step in a test of `tree/tests/tree/reaping.rs`.

**Cost.** `Task::Done` takes 16 bytes more for each chore, on the wire and in the log. After a cut, each block that was copied during it is confirmed once more, which delays the report by some seconds.

**Since.** A report that a file is lost names its file too. `new_files_are_not_taken_for_copied` goes through the runbook's restore, after which a real cluster had called 20 new files copied that the west had no block of.

**Two holes, since mended.** Disks that were rolled back during a long copy lost the file's first spans, and the copy was reported when the last had arrived. So was a copy whose report was waiting or on its way
during the audit. The first fix had the audit of such a volume look for queued files too, and a long copy confirmed again.
See `and_so_is_the_part_of_a_file_that_they_lost_while_the_rest_was_being_copied` and the test after it. That audit called lost what it could not fetch of the backlog, and left a hole.
The fix of [916](916-a-copy-lost-in-its-last-moment.md) has replaced both.
