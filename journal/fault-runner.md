# The fault runner

## The problem

An hour of load on real processes has to be checked against seven promises. The simulator's checkers need every call
since the tree was empty, and their search is exponential in writes of unknown outcome. Calls through a mount have no
log time. On separate machines no clock is shared, and the wall clocks are made to jump.

## What we do

**Rounds.** The load plays short rounds, each in a fresh directory, so each history starts from nothing and holds few
unknown writes. One long history could only have been cut at instants with nothing in doubt, and under faults those
are rare.

**Ledgers.** With one writer the states of a directory are known without any search, and a read only has to show one
within its bounds. That checks mounts, and readers in other processes, with no log time and no shared clock.

**A process of its own for the load.** A mount saves a file at its last close, and the runner forks to start nodes.
A child would hold the load's open files for a moment.

**Partitions by the relay.** The dev cluster's relay already held bytes between regions. A link for each pair of nodes
in a region needs no firewall and no privilege. Clients go around it, so they still reach a leader that is cut off,
which is where a stale read would come from. It holds bytes and does not drop packets, so TCP's own timers are not tried.

**Lost replies are held.** A client retries after 1.25 s, and few leaders change within that. So a write that has lost
one reply loses that node's later replies too, for up to 20 s, until another node answers it.

## Measured

All on one machine of 32 cores whose load average was 100 to 250 from other work. The counts stand; the waits and rates
are upper and lower bounds at best.

| | |
|---|---|
| `run`, seed 3, 20 minutes | 154 faults, 2,396,913 answers to the main job and 425,388 recorded ones, and no violation. It took at most 3.0 GiB of disk. |
| `run --leaders-only`, 256 shards, 2,000 calls/s | The main job's longest wait after each of 14 kills had a median of 884 ms, and was at worst 1,189 ms. After 13 pauses: 874 ms and 1,645 ms. One of the 27 was over the bound of 1.5 s. |
| `failovers`, 100 kills, 5,000 moves/s offered | 1,194,131 moves, and every file in one directory. The cluster carried only 2,386 a second, so the queue was always full: a death stranded a median of 10,447 transactions and at most 11,535. Leaders were replaced in a median of 379 ms, and at worst 4,087 ms. |
| `failovers`, 30 kills, 1,500 moves/s | It kept up. A death stranded a median of 184 transactions and at most 1,728. The longest wait was 3,217 ms. |
| `lost-replies`, 20 kills | 5,981 of 593,989 replies were lost, 3,862 of them to writes. A new leader answered 3,638 of those, and none applied twice. |
| `backlog`, 30 s cut, 20 MB/s | 691 MB, or 35 s of writes, behind. The newest file took a median of 85 ms to read while its region was behind, and at worst 3,933 ms. No read had to be retried. The disk set that rate, not the cluster. |

## What went wrong

- The scenarios asked once who leads, and gave up when nobody did. Even a whole cluster has no leader for a moment
  while one hands over to a node that has come back.
