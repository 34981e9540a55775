# The cluster on one machine

## The problem

Tests, the demo and people trying Tidewater need three regions on one machine, often many such clusters at once,
with nodes that are killed and started again. The servers must hold no test switches.

## What was chosen

**Each cluster draws its own address from 127.0.0.0/8**, and uses fixed ports below the ephemeral range. Asking the
kernel for free ports on 127.0.0.1 is the usual way, but while a node is down its port can go to another cluster
or to any outgoing connection. A lock file for each port would stop only the first. The price is that this needs Linux.

**A process is remembered by its pid and its start time**, so a pid that has passed to a stranger is never
signalled. A lock held by the node was the other option, but it can be released before the node's other files are. `dev start` goes
on until the node *answers*, because a process that was killed a moment ago still looks alive.

**Distance is a TCP relay**, reached through the routes that a node behind a NAT would use too. Delay in the
kernel would need root. A cut holds bytes instead of closing connections, so nodes must find the silence by
themselves, and a write that was on its way can still arrive after the heal. That was seen: a `mkdir` in west just after a cut
ended with "outcome unknown", and was there after the heal.

**`dev up` waits until every voter is proven**, not just until a write succeeds. Otherwise a script that
kills a node at once could take the majority with it.

## Measured

Release build, 32 cores shared with compilers and simulations (load average 80 to 490), one run each. CPU is of one
core, over 15 s.

| | `dev up` | idle CPU a node | memory a node |
|---|---|---|---|
| 3 metadata nodes, 256 shards | 0.65 s new, 0.53 s again | 1.4 to 1.6% | 43 to 45 MB |
| the default 33 nodes | 1.05 s | primary metadata 7.6 to 7.9%, other metadata 5.8 to 6.3%, storage 0.7 to 1.1% | 35 to 66 MB |

The idle default cluster took 95% of a core and 1.4 GB in all, of which the relay took 13%. Set to 150 ms,
the relay gave round trips of 151.8 to 154.2 ms, and one stream carried 780 MB/s.

## A wrong guess

`put -r` of 8,900 small files took 1,767 MB of memory. Each of 256 concurrent files blocked a thread of its own for its local
read, and mimalloc gives every thread huge pages. With four turns at the local disk it took 370 MB, and with
`MIMALLOC_ALLOW_THP=0` as well, 89 MB. Huge pages were left on: what they are worth to the servers has not been measured.
