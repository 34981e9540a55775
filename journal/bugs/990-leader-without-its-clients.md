# 990: a leader that had lost only its route to clients stopped their writes

**Showed.** In the simulator, a client of the primary is cut from one shard's leader, and from nothing else. It read from the other voters, but no write to that shard got through.

**Cause.** The voters hear each other, so the leader stays. In the primary a follower did not forward a write: it named the leader, which the client could not reach.

**Fix.** If a voter names a leader that has given this client no sign of life for 1.5 s, the client sends it the write again and asks it to forward that, as learners do. This holds for every call that goes to a leader: writes, locks and claims,
the registry's calls, and those of storage nodes. Pins and `sync` go to any replica already.

The message is the very same, so it is applied once and can be fenced as before. The voter checks the user's credential, and says "lost" whenever the leader may have got the write. The 1.5 s outlast an election, so nothing is forwarded to a leader that had died,
which would turn a refusal into an unknown outcome.

**Test.** The last three in `simulated/one_route.rs`, and the seeds from 7,000,000,000, in which one node of any region loses its clients, one way or both.

**Cost.** The first such write waits about 2 s, and later ones take two more round trips within the region. The request to forward is a payload beside the call.
