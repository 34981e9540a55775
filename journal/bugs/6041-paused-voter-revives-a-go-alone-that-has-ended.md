# 6041: a paused voter revives a `go-alone` that has ended

**Found by** a tester of the operator's tools.

**Showed.** After a cut and `go-alone`, one voter is paused, and the other regions come back. In a second cut the west is promoted. The voter wakes, and the east confirms puts again, with no lease (P1, F5).

**Cause.** Each process keeps the operator's word in memory, and ends it only where a renewal arrives. `ask_neighbours` (`metadata/src/primary_lease.rs`) takes a neighbour's `Grant::Alone`, which has no age, for a new word.

**Fix.** The word counts only while a majority of the node's replica set have shown it within the last 15 s, and a node takes it over only from a majority of the others. A renewal ends the word on each node that runs, and a set serves
only with a majority, so a sleeper is left in a minority. That also disarms a `GoAlone` call that has waited in a paused node's socket. A poll from just before a renewal runs out long before the 33 s that a promotion waits after it.

A neighbour's answer of "no time left" used to pass for a renewal, and ended the word after 30 s. That had been hidden, since the word came back from any other node.

| Option that lost | Why |
|---|---|
| A logged fact of the registry, which a renewal revokes | A paused voter has the old log too, so it would still have to ask a majority. It needs a format level, and sets without the registry would have to hear of it |
| An id for each word | A majority with words of different ages has had no renewal since any of them, so ids tell nothing more |

**Cost.** A set of three that has one dead voter loses the word when another restarts, and so may a set that grows. `status` then advises `go-alone` again. Each node that goes alone asks its neighbours every 3 s.
A replica set most of which is paused for all of the time that the other regions are back has not seen them, and keeps the word. Nodes of 0.3.0 hand it on as before.

**Test.** `6041-paused-voter-revives-a-go-alone-that-has-ended.py`, and `a_voter_that_has_missed_the_end_of_the_operators_word_cannot_revive_it` in the simulator.
