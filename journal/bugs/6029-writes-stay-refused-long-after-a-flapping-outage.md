# 6029: a client stays refused after an outage that flaps

**Open**, until its script has been seen to pass.

**Found by** a tester of the clients.

**Shows.** The voters are paused for 40, 15 and 15 s, with moments between. A new client then writes at once, while older ones are told "the node has not caught up" for 30 to 60 s (P5, P6c). One unbroken outage did not show it.

**Cause.** Not proved. Cluster time stands still in a stall while the client's reckoning runs on, so an abandoned request expires far in the cluster's future. The next write waits for that time (`fence_abandoned` in `client/src/abandoned.rs`), and may be abandoned in turn. Its cancellation waits for the same time, and so fences every later write.

**Tried.** A cancellation now carries the time that the client has seen. A scenario in the simulator with one long pause did not show the bug, with or without that.

**Test.** `6029-writes-stay-refused-long-after-a-flapping-outage.py` is expected to fail.
