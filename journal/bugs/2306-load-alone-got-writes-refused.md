# 2306: load alone got writes refused, and one user's flood timed out others'

**Found by** the review of f470ff93.

**Showed.** At twice its capacity, with a timeout of 5 s, the crowd had about 100,000 writes refused in 30 s.

**Cause.** By reading, and then in the simulator:
- A write's lookups queued behind its client's backlog of reads, which is as old as the timeout.
- Any write that ran out of time was called refused, which says that the primary is out of reach. One that was under way at its timeout was called unknown.
- The gate limited writes only once one had taken 0.6 s. A burst could put 32,768 ahead of another user before that.

**Fix.**
- Once a node has said that it is crowded, a write's lookups go over the connection, as the write does.
- A write that runs out of time ends as "retry", if a node has lately said that it is crowded and the call has met no sign of an outage, or if most of the set answer pings late. One that may have been taken goes on for 5 s more, to learn its outcome.
- A burst is admitted up to 2,048 writes and twice what the node has just finished. Another user still gets a share beyond that.

**Options that lost.** Choosing the way of a lookup only when it begins was built first. Four of the 40 writes in the test still failed, so a lookup now changes over while it waits. `write` on a mount cannot say `EAGAIN`, which an unbuffered file of Python takes for no error.

**Cost.** Under load a write can take 5 s more than its timeout, and ends with 75 where it ended with 69.

**A second fix.** At full size the crowd still had 27 to 175 writes refused in a run. Its own processes were up to 18 s late, and a client that has no time to listen cannot tell that from a silent node. So a client whose own timer has lately fired a second late says "retry", unless a node has told it that the primary is out of reach. So does a write that the primary has answered as too late, and one that load keeps waiting for storage or for an earlier write's outcome. The mount's and Python's `EROFS` is [3146](3146-overload-was-called-an-outage.md).

**Given up.** `load_alone_gets_no_write_refused_or_left_unknown` leaves 1,950 of 2,000 writes unknown. Its machines take in 100 packets a second, from 200 clients, and drop the rest. A client that has sent a request and hears nothing can only wait, or say that it does not know. Waiting was tried in 0f0a7cec, "Try waiting ten minutes for a write's outcome under load". With one minute or with ten, 1,860 writes still failed, and a timeout would mean nothing. The packets are dropped before any server sees them, so no admission control reaches them.

**With 40,000 clients it is still there.** Three times the capacity of four cores, for 10 s, left 44,933 writes unknown and got 1,879 refused. Another user's flood failed 1,771 calls of a light user. [The figures and the suspects](../troubles-at-full-size.md#floods).

**Tests.** `a_client_that_is_starved_of_time_calls_no_write_refused`, `writes_are_served_while_a_flood_of_reads_times_out` and `a_flood_of_writes_is_told_to_retry_and_fails_no_write_of_another_user` in `simulated/floods.rs`; the tests in `metadata/src/gate.rs`.

**Since 0.3.0.** A flood no longer changes a leader, and leaves a quarter as many writes unknown. [silence.md](../silence.md) has that, and the clients' one timeout.

**A third fix.** A port that was 50 ms behind deferred every packet and served none, and a client's window opened again after 250 ms. A port now keeps each packet and sends a receipt: [receipts.md](../receipts.md) has the design, its losers and its costs. A flood of reads then fails no call. The tests are `a_crowd_is_served_in_every_second_of_a_flood_and_no_call_fails` and `a_flood_that_outlasts_its_timeout_is_still_served`.

**Still open.** A flood of writes fails those that wait longest, and leaves a few unknown. The simulator's `a_queue_of_calls_makes_nobody_dial` counts one dial, and is expected to fail.

Far beyond the capacity, [deferred writes collapse](../starved-sets.md#a-deferral-still-makes-a-slow-write-dearer): about 100 of 7,800 a second were done. A window in the client helped, and did not end it.
