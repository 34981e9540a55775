# 1306: full metadata disks stopped every voter

**Showed.** With each voter on a small disk, new files ended all three within a moment. `stat` then exited with 75.

**Cause.** Free room only fed `status`.

**Fix.** [A reserve](../metadata-reserve.md). What makes metadata grow gets `ENOSPC` first.

**Test.** `full_disks_refuse_new_files_and_go_on_with_reads_and_removals_until_there_is_room_again`, on real disks in memory, since what fills them is the real log and store. The levels have a table test.

**Cost.** A tenth of a large disk, and most of a very small one. A write looks at one empty table.
