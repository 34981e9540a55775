# 823: one bad bit in each voter's journal lost all that was written after it

**Showed.** Each voter had a flipped bit in its store's journal, each in another write. After a restart a shard waited for `vouch`, which would have given up the later files.

**Cause.** The journal ends at its first bad write, and the log had been cut behind the writes after it. One voter alone knew of its loss, and fetched a snapshot. By reading, a bad bit in
an older journal, or in the number of a write, which has no checksum, cost the node its whole store.

**Fix.** The log is cut only behind what has *settled* in the store's tables (`consensus/src/replica/flush.rs`), so whatever the journal loses is applied again. A log that is full has the store flush its memtable.
The numbers of the writes are checked before fjall sees them. A store that does not open with its journals is set aside, and goes on from its tables alone.

**A hole, found later.** What a snapshot or a salvage had brought was in no log, and on a quiet node it stayed in the journal for good. So voters that had caught up by snapshots still lost their states together.
Now a node has its store settle within about two seconds whenever a log is cut beyond what has settled. That is one more flush of a memtable after a snapshot or a start.
The test is `voters_that_have_caught_up_by_snapshots_can_all_lose_their_journals`.

**Test.** `823-one-bad-bit-in-each-voters-journal.py`, `a_flipped_bit_in_a_journal_never_costs_what_has_settled`.

**Cost.** The log keeps up to a memtable's worth of entries more, within its usual size. A start checks the journals once more.
