# 6029: a client stays refused after an outage that flaps

**Found by** a tester of the clients.

**Showed.** The voters are paused for 40, 15 and 15 s, with moments between. A new client then writes at once, while older ones are told "the node has not caught up" for 30 to 60 s (P5, P6c). One unbroken outage did not show it.

**Cause.** Cluster time stands still in a stall while the client's reckoning runs on, so an abandoned request expires far in the cluster's future. The next write waits for that time (`fence_abandoned` in `client/src/abandoned.rs`), and may be abandoned in turn. Its cancellation waits for the same time, and so fences every later write.

**Fix.** A cancellation carries the time that the client has seen, and not the one that its request asked for. It has no time left, so it needs no order.

**Failed attempt.** A scenario that paused all three voters did not show the bug. It takes one voter that goes on answering.

**Cost.** None.

**Test.** `writes_that_were_given_up_in_a_long_outage_do_not_hold_up_their_client_afterwards` in the simulator, and `6029-writes-stay-refused-long-after-a-flapping-outage.py`.
