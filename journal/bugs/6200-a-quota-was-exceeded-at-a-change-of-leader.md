# 6200: a quota was exceeded at a change of leader, on a starved machine

**Found by** the script of 1822, which now has this number, in a run of the tests at a load of about 400.

**Showed.** After the death of shard 0's leader, 3 of 16 quotas of 1,000 bytes held 2,000. It showed once.

**Cause.** Reading found two ways, and the simulator showed each. Which of them that run met is not known. Both are as old as the fix of 1822.

1. A new ledger took a node that was silent for 500 ms for one with no writes under way, though it still led a shard.
2. A ledger that had been deposed in a pause gave out room from its old book for some milliseconds after it woke.

Our first guess was a set wait that starved nodes outlast. There is none. The first test of the second way passed: its write waited 100 ms for the ledger to wake, and had gone to the successor by then.

**Fix.** The sums say who led their shards. If one of those has not listed its reservations, the ledger answers nobody until it has, or until the 10 s that an older grant lasts are over. And the ledger confirms that it leads before each reservation.

**Options that lost.** Waiting for every silent node would stop writes below quotas for 10 s at each death. A term in the ledger's answers would spare the confirmation, but nodes of 0.3.0 send none. Neither was built.

**Cost.** A write that reserves room takes one more round trip among the primary's voters, which concurrent writes share. It was not timed.

**Test.** `a_new_ledger_waits_for_a_leader_that_it_cannot_hear` and `a_ledger_that_was_deposed_in_a_pause_gives_out_no_room` in `maintenance/quotas.rs`, and `quota/6200-*.py`.
