# 6041: a paused voter revives a `go-alone` that has ended

**Open.** No fix has been tried.

**Found by** a tester of the operator's tools.

**Shows.** After a cut and `go-alone`, one voter is paused, and the other regions come back. In a second cut the west is promoted. The voter wakes, and the east confirms puts again, with no lease (P1, F5).

**Cause, by reading.** Each process keeps the operator's word in memory, and ends it only where a renewal arrives. `ask_neighbours` (`metadata/src/primary_lease.rs`) takes a neighbour's `Grant::Alone`, which has no age, for a new word.

**Fix left to try.** Make the word a logged fact of the registry, which a renewal revokes. Or give it an id, and go alone only while most of the set hold the same one. `status` should say that it is in force.

**Test.** `6041-paused-voter-revives-a-go-alone-that-has-ended.py` is expected to fail.
