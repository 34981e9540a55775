# How long a client waits, and when it asks again

## The problem

After a node is killed or paused no call should wait much longer than the election. But a timeout that short would
make every client send everything twice as soon as the cluster is busy, which is when that hurts most.

## The options

| | A paused node | A busy node |
|---|---|---|
| A short timeout for each attempt | left soon | gets each request several times |
| A long timeout | costs the whole timeout | left alone |
| Hedge to a second replica after a percentile | left soon, for reads only | up to twice the load |
| **Watch the connection, not the call** | left after 300 ms of silence | left alone: it still answers pings |

Only the last was built; the other rows are reasoning. A live node can still lose a request or be cut off from its
peers, so each attempt also has a long patience, 1.25 s and doubling. The pause between rounds is an eighth of the wait
so far (a quarter when the figures below were taken), which adds at most that to any wait and makes a long outage cheap.

## Measured

`bench run workloads/main.toml --rate 15000` on a million files, three voters and 256 shards, on a 32-core machine
whose load average was about 100 from other work. The coordinator's leader was away for 9 s. One run each; no errors.

| Longest wait, ms | at the failover | afterwards, while the node was away |
|---|---|---|
| `kill -9`, first version | 543 | 62 |
| `SIGSTOP`, first version | 587 | 315, in bursts |
| `kill -9`, with probes | 513 | 81 |
| `SIGSTOP`, with probes | 559 | 139 |

## Wrong guesses

- **That a failed node could simply be tried again after a few seconds.** A dead process refuses at once, but a paused one, like
  a dead machine, takes 300 ms to give up on, and users' calls kept paying that. Now a failed node stays shunned until a probe on
  the side is answered. Probes are set off by calls, so an idle client still sends nothing.
- **That 1.25 s was longer than any healthy wait.** With the coordinator saturated, `bench op move-hot` waited 1.1 s at the
  median and sent 1.92 requests an operation. Patience is now at least twice the slowest recent answer. The saturation was cured at
  the same time (below), so the effect of this change alone was not measured.
- **That the coordinator was slow because of two-phase commit.** It did 475 `mkdir`s a second after a million files were made.
  A profile had 73% of the servers' time in copying and hashing. Our reading was that one table's filter had outgrown a shard of
  fjall's cache, and was read anew for each key. With partitioned filters and indexes the same run gave 2,879.
- **That a write which may have been sent is worth the whole timeout**, in the hope of learning its outcome. An audit sent a rename
  through a mount just after its region was cut off. The kernel held both directories' locks for those 30 s, so reads there stalled and later
  writes were not refused in time. Now such a write ends as "outcome unknown" once as many nodes as the region has replicas say, in a row,
  that they cannot reach the primary. They say so after 1.5 s without a word from *any* of its nodes, which one leader's failover does not cause.
  The price is that a cut of a few seconds leaves an outcome unknown that waiting would have settled.

## When the nodes are replaced

A client that learns the map only by asking is lost if all the nodes it knows go between two questions
([two seeds](simulator-bugs.md) did that).

| | A busy client | An idle one | One that is stopped |
|---|---|---|---|
| Ask more often, or ask every node after a failure | a smaller window | lost | lost |
| Ask storage nodes and other regions too | found, if there are any | the same | the same |
| Keep a long poll open | found | found, at five pings a second | gets one map |
| **Nodes announce each map on the connections they have** | found | found | finds them in its socket |

The last was built first. It costs nothing while the map stands, and one map for each connection when it changes. A client
that misses it falls back on [the second row](bugs/613-client-ahead-of-a-restored-primary.md).

An `admin` command that is killed may have sent a map that the nodes have yet to adopt, since they look twice a second. Run
again at once, it built on the map before, and was told that the map had changed. Asking the registry's leader first would
still lose to a change in flight, so the command starts over instead, up to five times.

## The last attempt

A test of a set without a leader once got "outcome unknown" where every node had refused the write. The last attempt had left just before the deadline,
which then cut it short. With 200 commands at a time and a timeout of 2 s, 8 of 1,200 ended so. A write that is certainly not applied now begins no attempt in its last 300 ms,
or the last quarter of a shorter timeout, and none of 1,200 did. Letting that attempt run on would also work, but calls would outlast their timeouts.

## Paths

A stale path first costs the cache, then the coordinator, whose replica may lag and give the same stale answer again. From the
third try only the shards are asked, name by name. A view of the past always does that, since what is cached was mostly
resolved too late for it.

A read that went through a symbolic link or `..` looks at them again afterwards, and starts over if they changed. That makes it
linearizable for one more request each. Reading the rest of the path at the link's time was rejected: an idle shard's time can be
earlier than writes that other shards have answered. A write cannot be taken back, so it takes them along, and they are checked in the same step
([bug 213](bugs/213-write-through-a-switched-link.md)).
