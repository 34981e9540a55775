# 1001: a restore leaves a file with two names, and what is done by one harms the other

## The erasure

**Showed.** In the simulator, with two replica sets. A file is in the first at its backup, and is then moved to the second. After the restore both list it. The old name was removed, and once `retention` had passed the new one could not be read.
To replace a name is to remove it, so making the same move again did that too.

**Cause.** A file has one owner, whose pruning purges it. The restore brought back an owner that had handed the file on.

**Fix.** The pass of [827](827-a-moved-file-loses-its-record-in-a-restore.md) reads all shards as of one time. It now also tells each home which version owned each of its records and tails then: a listed one, or a removed one that could be restored.
The home stores the first owner that it hears of. If it hears of another, or a purge of that id is waiting, it never purges the id (`tree/shard/files/owners.rs`). The notes of first owners are pruned after the pass.

- *No owner goes before it is counted.* A shard now drops no version and purges nothing from its leap on, and not only from the pass's beginning. A pass that a home has left is ended nowhere.
- *A purge that has yet to be relayed counts as an owner.* It stays on its shard from the pass's beginning to its end, so the pass sees it there, or it had reached the home before any count. At first it could arrive after the count and erase the file.
- *Ordinary faults leave no garbage.* Without lost writes a file has one owner at any one time. A version that the pass meets twice is known by its directory, name and time.
- *A second restore loses no mark for good*, since it is followed by another pass, which counts every file however old.

**Tests.** From `a_file_that_a_restore_has_left_with_two_names_outlives_either` on in `keeper/lost_records.rs`, and from `with_two_names` on in `tree/tests/tree/reconciling.rs`.
`no_file_is_missed_or_left_over_among_moves_and_power_cuts` shows that other files are still erased.

**Cost.** Three tables, a step and a field, under the same format numbers. The room of a file that has had two owners is never freed, and `check` does not report it once a name is gone.
Each pass, and so each reboot of most voters of a set, now logs a note for every file with blocks or a tail in the whole tree, sends it to all regions, stores it and deletes it again.
That is not paced, no room is freed meanwhile, and we have not measured it. Each purge reads one more row.

**What no fix can bring back.** A file that was removed in the lost time, and whose retention ended, may have been purged before its home heard of any loss: before the restore, or up to a second or so after all sets serve.
Retention stands still while a set is down, so it was removed before the restore. If its name comes back, reads fail and `check` names it, as after any restore from a backup that is older than `retention`. Nothing that was owed is lost.
We do not drop such a name by ourselves, since a file whose blocks are missing for another reason looks the same. That is [1190](1190-a-purged-file-comes-back-with-a-restore.md).

## Appends

**Showed.** If the file had been appended to before the backup, both names had the same tail. An append by one took the place of the other's extents at those offsets ([997](997-an-append-after-a-restore-spoilt-its-file.md)).
Reads by the other name then failed. Once that had been appended to again, they could return the wrong name's bytes.

**Cause.** An extent was known by its tail and its offset, which is right only while a tail has one writer that never goes back.

**Fix.** A tail is a tree of *branches*, and each has one such writer (`tree/shard/tails.rs`). An entry says which branch it ends on, and each branch where it leaves its parent. No extent is displaced any more.
The next append begins a branch, with a random id, if the entry is older than its shard's last leap (`tree/shard/sharing.rs`). The mark that says so follows the file through moves, removal and `restore`.

- *The home decides nothing*, so it does not matter in which order it hears of appends, or which it has lost. A gap is never filled by another name's bytes.
- *An intent that came back with a backup* may be settled a second time, later than the leap. Its entries are marked too.
- *A coordinator that loses a decision* can leave half a move on shards that never leapt. The other half is then an intent that a sweep drops, so that counts as a leap.
- *A reader* follows its file onto a new branch, unless that starts before the end of what it has.

**Tests.** `two_names_that_share_a_tail_each_keep_their_appends` and the two after it in `keeper/lost_records.rs`, and `tree/tests/tree/branches.rs`.

**Cost.** The wire is `tidewater/7` and the metadata format 13, with no conversion. An entry has 1 byte more, and 3 more with a tail. An extent has 11 more. Off the trunk each has up to about 25 more.
A branch is also begun when nothing was lost: after most voters of a set have rebooted together, or the coordinator has changed its leader amid a transaction on that shard.
A page of extents ends with its branch, and costs a seek for each later branch. An append saves the seek of 997. None of this was measured.

**Limits.** See [1191](1191-a-lost-branch-hid-the-bytes-before-it.md), [1192](1192-a-reader-of-lost-appends-read-on.md) and [1193](1193-lost-appends-hide-earlier-ones.md). Each needs a restore.

**Considered, and not built.**

- *Purge with the last owner.* A relayed purge names no owner and may be repeated, so a count could reach zero too soon.
- *Refuse appends to such a tail.* The home votes before it knows which tail an append is for. Nobody knows of the second name until the pass has found it, so all appends would have to wait for every pass.
- *Branch only where the home sees a conflict.* It hears of appends out of order, so it cannot tell a gap that is about to be filled from one that was lost.
