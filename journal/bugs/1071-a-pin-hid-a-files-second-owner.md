# 1071: a pin hid a file's second owner

**Showed.** In the tree's tests, in a review of [1001](1001-a-file-with-two-names-after-a-restore.md). A file was moved to its home and removed there, and its retention ended while a reader had it open.
Then the shard that it had left was restored, with its old name. The file could be read by that name until the reader's pin ended, and was then purged, with all that had been appended to its tail since the restore.

**Cause.** The pass took a purge that waits for the sign of an owner that has been pruned, but not a purge that waits for a pin.

**Fix.** It counts that one too (`tree/shard/files/owners.rs`).

**Test.** `a_file_with_two_names_outlives_the_pin_of_one_that_had_expired`. `reboots_among_all_kinds_of_change_leave_no_file_over` shows that passes leave other files to be erased.

**Cost.** The pass reads one more row for each record and tail.

The same review found that a purge which another shard had yet to relay could reach the home after the count. The pass now counts those too, as 1001 says.
