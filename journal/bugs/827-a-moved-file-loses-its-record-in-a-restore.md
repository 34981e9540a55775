# 827: a moved file was erased after its home was restored, and later appends with it

**Showed.** In the simulator, with two replica sets. A file was saved in one and moved to the other, and the first came back from a backup that was older than the save. The file was listed and readable,
and an append to it was confirmed. Once it was older than `abandon_after`, a read failed with `Purged`.

**Cause.** A file's record stays at its home, wherever its entry goes. The restore lost the record. The sweep found blocks without one, and the home fenced their id as that of a writer that had died.

**Fix.** A shard's state machine now sees each leap of its log, and stores the time after which it may have lost writes. It fences nothing until a *pass* has reconciled its records with the entries of all shards
(`tree/shard/reconcile.rs`, `metadata/reconcile.rs`). The coordinator's leader runs the pass:

1. It logs a beginning on every shard. From then on that shard drops no version and purges no file.
2. It reads every shard as of T, the latest of those beginnings, once no intent can commit by T. It takes the files that were listed or restorable at T, in versions that are no older than their home's stored time.
3. It tells their homes. A missing record is written again from the entry, with its copy chores. An entry of over four spans has no layout, so that id is only kept from being fenced until the file is purged.
4. It logs the end on every shard.

**Why it is safe.**

- *No file is missed.* At T each file has an owner on some shard. If that version ends later it goes to the history, which is read after the live entries and is not pruned. A lost record was written after the
  shard's safe time at the leap, and no version of a file is older than its record. The id's birth would not do, since a file may be open at the backup.
- *No purged file comes back.* A file with an owner at T had not been purged when its home began, and purges then wait for the end. After the end, a late step does nothing.
- *Faults only delay it.* Each step names its shard's beginning, and a leap forgets that beginning but keeps the earliest stored time. So only a pass that began after the last leap allows fences again. A backup holds
  either the stored time or the new records. Whoever leads a shard asks for a pass while it needs one.

**Why after every leap.** We meant to store only the time that a `vouch` gave up. But voters that are rolled back and rebooted go on without a `vouch` if no witness knows better, and within one set a surviving voter
can be behind in one shard alone. Nobody knows when the lost time ended, either. After a mere power cut the pass finds nothing missing, and garbage is collected as before.

**Failed attempts.** *Fence no id that was born after the entry before the last leap*: the next power cut was another leap, and the file was erased. *Fence nothing once the group has leapt*: garbage stayed after ordinary faults.

**Tests.** `keeper/lost_records.rs` in the simulator, and `tree/tests/tree/reconciling.rs`.

**Cost.** Two tables, a command and three calls. After most voters of a set have rebooted together, every entry and its history is read once, 16 shards at a time and without pacing. We have not measured that on a large tree.
Meanwhile no room is freed anywhere, and a shard that is down or has a stuck intent holds the pass up. A new leader of the coordinator begins it again. While a large file without a record is listed, each sweep asks again about all younger files on its disks.

**What stays lost** is what only the home had, as the runbook says of any restore: the layout of a file of over four spans, and extents that were appended in the lost time. Reading those bytes fails, and `check` names the file.
Later appends are kept and can be read at their offsets, for which a reader now opens a file with a tail even if its record is missing. We do not guess a layout from the blocks: a span may have been written twice, and a wrong guess would erase the right copy.

**Left.** A file that was saved *before* the backup and moved after it has [two names](1001-a-file-with-two-names-after-a-restore.md), for which the pass has since been given more to do. And by reasoning, a record can be missed if all sets are restored, so that time goes back, and one alone then returns to the history that was given up.
