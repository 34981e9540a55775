# 990: a leader that has lost only its route to clients stops their writes

**Open.** No fix has been tried.

**Showed.** In the simulator, a client of the primary is cut from one shard's leader, and from nothing else. It reads from the other voters, but no write to that shard gets through.

**Cause.** The voters hear each other, so the leader stays. In the primary a follower does not forward a write: it names the leader, which the client cannot reach.

**What to try.** A client that cannot reach the leader asks a follower to forward the write, as learners do. That also serves a single client with a bad route, which a hand-over as in
[507](507-one-voter-cut-from-abroad.md) would not. Then the fault belongs among those of the [seeds of service](870-service-with-one-node-in-trouble.md).

**Test.** `a_leader_that_has_lost_only_its_clients_stops_no_write`, which is expected to fail.
