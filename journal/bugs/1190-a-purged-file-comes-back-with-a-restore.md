# 1190: a file that was purged in the lost time is listed again, and cannot be read

**Showed.** In the simulator, with two replica sets. A file's name is in one, and its record in the other. After the first is backed up, the file is removed, its retention ends and its blocks are erased.
The first set is restored. It lists the file, every read says "retry", and `check` names it. It takes a backup that is older than `retention`.

**Cause.** The restore lost the removal, and the erasure is not lost with it. Nothing that was owed is gone, and no read gives wrong bytes.

**Why there is no fix.** The file would have to be readable, or not listed.

- *Readable.* Its blocks are erased before the restore begins, and no node knows which backups exist. So only a cluster that never erases could promise that. An operator has the same by a `retention` above the age of every backup.
- *Not listed.* The removal was logged only in the lost entries. The home keeps nothing of a purged file, so it looks like a file whose record was lost ([827](827-a-moved-file-loses-its-record-in-a-restore.md)), and that may have blocks and later appends.
  A note of each purge would tell them apart, but it would have to be kept for good, and is itself lost if the home is in the restored set. Then only the missing blocks are left to go by, and a name must not be dropped because disks are away.

## The fix

The pass removes such a name again (`metadata/pass.rs`, `metadata/erased.rs`). It looks at the live versions of a shard that are older than that shard's loss.

- *The home has kept its writes.* The argument above missed that the pass knows which records can have been lost: only those of versions younger than the home's own loss, and it has just written those again.
  So if the home has nothing of a file, the file was purged. No disk is asked, and this follows every leap.
- *The home came back with the same backup*, as it does in a cluster of one replica set. Then the disks are asked for the file's first span: one disk if it has its block, and otherwise all, in every region.
  The name goes only if each says that the block is missing, and the registry knows of no loss in that volume. A silent disk is waited for up to `region_grace`, after which the name stays.
  This costs a call for each file, and after a mere power cut missing blocks are a loss that must be reported. So it is done only on shards that an operator has vouched for.

The version goes to the history as any removed one does, and the coordinator's leader logs its name.

**Considered.** A move to `/lost+found` keeps the name in sight. But its owner had removed it and been told so, the directory would have to appear in the users' tree, and reading there would still need a new error.
A definite error at the read, with the name left, would take a reader through all disks of all regions, and would be wrong for a loss whose disks may return.

**A mistake.** The search kept its list of a volume's disks while it waited, so it went on asking disks that had been replaced, and no room was freed. `and_so_does_one_whose_disks_were_all_lost` showed it.

**What is left.** A file that is changed or moved between the restore and the pass keeps its name. So does one whose record came back with a set that was restored whole and never vouched for. `check` names both.

**Tests.** From `a_file_that_was_purged_in_the_lost_time_is_not_listed` to `and_so_does_one_whose_disks_were_all_lost` in `keeper/branches.rs`. The first replaces a test that was expected to fail, and that would also have taken a readable file.
