# 827: a moved file is erased after its home is restored, and later appends with it

**Open.**

**Showed.** In the simulator, with two replica sets. A file is saved in one and moved to the other, and the first comes back from a backup that is older than the save. The file is listed and readable,
and an append to it is confirmed. Once it is older than `abandon_after`, a read fails with `Purged`. `check` reports it as `bad-record` all along.

**Cause.** A file's record stays at its home, wherever its entry goes. The restore lost the record, and the entry repeats the layout of a small file, so reads work. The sweep finds blocks
without a record, and the home fences their id as that of a writer that died. The home does not know where a file is listed, and an append does not look at the record of the bytes before it.

**Tried: no fences for the lost time.** A group knows the log time just before its last leap, but not the time at which the lost writes ended, and a leap also follows any reboot of most voters. Both forms were run, and undone:

- *Fence no id that was born after the entry before the last leap.* The file and the append were kept. But the next power cut of that set is another leap, after which the file was erased.
- *Fence nothing once the group has leapt.* The file outlived that power cut too.

With either, garbage stays after ordinary faults: `reaping_races_moves_restores_repair_and_every_fault_and_leaves_exactly_what_lives` failed with a block left over. And the file still has no record, which repair and copying go by.

**Considered, and not run.**

- *Refuse the append, or write the record again with it.* The home would have to be asked about the old id. The request has only the veiled one, and `Fact::Spent` is the same for a record and a fence, so the protocol would change. A file that nobody appends to would still be erased.
- *Ask whether the file is listed before fencing it.* No table leads from an id to an entry, so that is a scan of all shards, which races with moves.

**What should work.** Store the span of log time that a `vouch` gave up, and fence nothing of it until one pass over all entries and their history has written the missing records again. That changes a stored layout.
It can save only files whose entries repeat their layout, which is those of up to four spans.

**Tests.** `a_moved_file_outlives_the_restore_of_its_home` and `an_append_to_a_file_that_has_lost_its_record_is_kept`, which are expected to fail.
