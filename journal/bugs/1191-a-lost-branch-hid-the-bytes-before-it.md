# 1191: a lost branch hid all earlier appends, and `restore --at` then emptied the file

**Showed.** In the simulator. A log's extents are in one replica set, and its name in another. After the first is backed up the second reboots, so the next append begins a branch ([1001](1001-a-file-with-two-names-after-a-restore.md)).
The first is restored, the second reboots again, and the log is appended to. Nothing that had been appended before the backup could be read any more.
And `restore --at` of a time before the backup, whose history had been pruned, succeeded and left the file with no appends at all.

**Cause.** Only a branch's own extents said which branch it continues. And a walk that broke off was taken for one that had found the tail empty.

**Fix.** The append that begins a branch also puts an empty extent at the start of its parent, from what the entry knows (`tree/rules/save.rs`). A walk that breaks off before the trunk is now a no.
What is left is [1193](1193-lost-appends-hide-earlier-ones.md).

**Tests.** `the_bytes_before_a_lost_branch_can_be_read` and `a_tail_whose_beginning_is_out_of_reach_is_not_restored_as_empty` in `keeper/branches.rs`.

**Cost.** One more row for each branch but the first. No layout changed.
