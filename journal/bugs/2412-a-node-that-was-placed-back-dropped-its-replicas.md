# 2412: a node that was placed back dropped its replicas

**Found by** the review of f470ff93.

**Showed.** A node was placed out and back while its store stalled. On a quiet cluster `place` never ended.

**Cause.** A replica is dropped with the next flush. Until then it acknowledged entries as a member again, and then erased them. Its leader believed that it had everything.

**Fix.** A replica that is being dropped ignores all messages. The leader goes on probing, and finds it blank.

**Option that lost.** Having the leader forget a follower that acknowledges index 0. That ends the hang, but a voter would still have erased what it had acknowledged.

**Cost.** None.

**Tests.** `a_node_that_is_placed_back_while_it_drops_its_replica_gets_it_again`; `2412-node-that-is-placed-back-drops-its-replicas.py`.
