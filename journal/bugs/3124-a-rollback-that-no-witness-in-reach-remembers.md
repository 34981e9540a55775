# 3124: a rollback that no witness in reach remembers

**Found by.** The author of the fix of [2831](2831-images-of-the-last-second-go-unnoticed.md), which left it.

**Showed.** Most voters are restored from images of their whole machines, and serve the old tree. It took only that they started before the storage nodes, or that those had lost power too and the images lacked only the last second.

**Cause of the first case.** A survey asked each storage node once, and waited for no number of answers, since O4 promised service after a power cut with no witness. The voters cannot tell that power cut from the restore.

**Fix.** Where two histories look the same, we refuse. Unless most voters are sure of their logs, a survey waits until half of the primary's storage nodes have answered (`KnownCommits::ask` in `metadata/src/vouch.rs`).
`--trust-marks` or `vouch` ends that wait. This reverses [885](885-a-reboot-waits-for-storage-nodes.md) for the primary, on purpose. With most of its storage nodes down it could save no file of over 1 KiB anyway.

**Options that lost.** Neither was built.

- Taking another region's answer in place of the storage nodes'. A region may have been cut off for hours, and does not know that it lacks anything.
- Having each write wait for a storage disk's sync. That moves the limit by one machine, and puts a seek into every write.

**What remains, and why no rule can end it.** Take a write that no node in reach remembers: the images lack only the last seconds and its witness has lost power or is among the absent half, or it was made while the storage nodes were down.
The voters' disks and all that they hear are then just as in a run in which the write never happened and the power was cut. To wait in that run too would make every power cut need an operator. P1 excludes the case, since no majority has survived.

**How to avoid it.** Restore data disks, never whole machines.

**Tests.** `voters_that_are_restored_whole_and_start_before_the_storage_nodes_deny_no_saved_file` for the fix. `storage_nodes_that_lose_power_just_after_the_only_write_tell_of_its_rollback` is expected to fail.
