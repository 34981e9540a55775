# 1001: a restore leaves a file with two names, and what is done by one harms the other

**The erasure is fixed. Appends are open.**

**Showed.** In the simulator, with two replica sets. A file is in the first at its backup, and is then moved to the second. After the restore both list it. The old name was removed, and once `retention` had passed the new one could not be read.
To replace a name is to remove it, so making the same move again did that too.

**Cause.** A file has one owner, whose pruning purges it. The restore brought back an owner that had handed the file on.

**Fix.** The pass of [827](827-a-moved-file-loses-its-record-in-a-restore.md) reads all shards as of one time. It now also tells each home which version owned each of its records and tails then: a listed one, or a removed one that could be restored.
The home stores the first owner that it hears of. If it hears of another, or a purge of that id is waiting, it never purges the id (`tree/shard/files/owners.rs`). The notes of first owners are pruned after the pass.

- *No owner goes before it is counted.* A shard now drops no version and purges nothing from its leap on, and not only from the pass's beginning. A pass that a home has left is ended nowhere.
  The other shards can prune until it begins, a second or so after all sets serve. Retention stands still while a set is down, so what they prune was removed before the restore. The name that came back is then that of a file which was removed, and may be unreadable.
- *Ordinary faults leave no garbage.* Without lost writes a file has one owner at any one time. A version that the pass meets twice is known by its directory, name and time.
- *A second restore loses no mark for good*, since it is followed by another pass, which counts every file however old.

**Tests.** From `a_file_that_a_restore_has_left_with_two_names_outlives_either` on in `keeper/lost_records.rs`, and the last three of `tree/tests/tree/reconciling.rs`.
`no_file_is_missed_or_left_over_among_moves_and_power_cuts` shows that other files are still erased.

**Cost.** Three tables, a step and a field, under the same format numbers. The room of a file that has had two owners is never freed, and `check` does not report it once a name is gone.
Each pass, and so each reboot of most voters of a set, now logs a note for every file with blocks or a tail in the whole tree, sends it to all regions, stores it and deletes it again.
That is not paced, no room is freed meanwhile, and we have not measured it. Each purge reads one more row.

**Open: appends.** If the file had been appended to before the backup, both names have the same tail. An append by one takes the place of the extents that the other has at those offsets ([997](997-an-append-after-a-restore-spoilt-its-file.md)), and reads by the other name then fail.
A file that had no tail at the backup is safe, since each name begins its own. `two_names_that_share_a_tail_each_keep_their_appends` is expected to fail.

**Considered, and not built.**

- *Purge with the last owner.* A relayed purge names no owner and may be repeated, so a count could reach zero too soon.
- *Refuse appends to such a tail.* The home votes before it knows which tail an append is for. Nobody knows of the second name until the pass has found it, so all appends would have to wait for every pass.
- *Let a tail branch.* That would be the whole fix. But extents are found by a tail's id and an offset, in reads, `check` and the undoing of appends, and all of those would need the branch.
