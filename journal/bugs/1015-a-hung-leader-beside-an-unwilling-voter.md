# 1015: a leader that hung on a read kept its shards while any other voter was unwilling

**Showed.** In the consensus crate's simulated cluster. One voter had no route to a learner, and the leader's store hung on a read. No write was answered again, though the third voter was well.

**Cause.** It came with [875](875-leadership-went-round-when-all-disks-were-slow.md). A slow batch led to a hand-over only if every other voter was willing, however long it had run.
A voter can be unwilling for good: it misses a learner, its disk is slow, or it waits for a snapshot.

**Fix.** Once a batch has run for 10 s, one voter that has been willing for 4 s is enough. A voter whose batches are just as slow never is.

**Test.** `a_leader_that_hangs_on_a_read_hands_over_though_only_one_voter_is_willing`. `nor_when_disks_are_slow_or_hang` adds such faults to the random runs.

**Cost.** None.
