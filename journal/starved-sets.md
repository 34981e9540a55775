# Sets with starved nodes

This follows [outliers.md](outliers.md).

## The problem

[On 168 machines](where-the-time-goes.md#the-fourth-run) a set with one or two starved nodes stopped its whole region, and the coordinator changed its leader 23 times in 82 s. No log said why it did.

## The limit

A set of three that has lost half of two nodes has two thirds of its capacity. Its healthy node's tunnel was already at 0.97 of a core, so no moving of readers could have saved it. A set of five keeps four fifths.
So the first remedy is the shape, and the code must only not waste what is left.

## The changes

1. **A voter that flaps waits longer for its groups.** It got them back 1 to 5 s after each stall, so each stall cost an election and a hand-over, and one of those every 3.5 s is the rate that we saw.
   After its second lapse within a minute it must now be steady for 4 s, then 16, then 32. A leader that must hand over, or is being removed, does not wait. The cost is that leaders stay unevenly spread for that long.
2. **Two voters of five can step back.** A node's verdict on itself counted only while *all* others were willing to lead. Now a majority will do, which for three is the same.
3. **A starved node keeps the readers that its peers cannot take.** Its timers stay late however many leave, so it shed fifteen sixteenths, and its peers had 147% each. It now sheds for late timers only while their lookups are quicker than its own.
4. **A node that hears none of its peers keeps its verdict.** Behind a full link their answers miss the 200 ms, and it took that for its recovery.

A node now logs why it hands over, and at the level `debug` each period's figures.

## Measured

The first, on real processes: the coordinator's leader is stopped for 0.6 s in every 7, ten times, beside 10,000 calls a second. One run each, and no call failed.

| | Before | After |
|---|---|---|
| Groups that changed their leader | 1,740 | 435 |
| Slowest 1% of moves; of publishes, ms | 107; 139 | 30; 89 |

The third: three voters have a core each, and one is stopped for 15 ms in every 30. One run each.

| Offered | `stat` before, median; slowest 1%, ms | After |
|---|---|---|
| 75,000 | 69; 1,170 | 6; 123 |
| 95,000 | 129; 2,802 | 32; 244 |

Other work took 1.7 and 0.5 of the ten cores in the runs before, and 0.1 and 0.3 in those after, so this overstates the gain.

The second and the fourth have unit tests, and were not measured.

## A deferral still makes a slow write dearer

This is **not mended**. One machine shows it: `scripts/bench-crowd BINARY --regions 1 --server-cores 3 --clients 8000 --scale 0.05 --writes 60 --rates 10000 --connected --timeout 10s`.
The nodes deferred 37,000 calls a second, and about 100 of the load's 7,800 writes a second were done. No group changed its leader, now that consensus has its own threads.

A gate's pause is at most 4 s, each of a client's 16 open writes comes back by itself, and each halves its pause toward its deadline. So the deferrals grow with the crowd, whatever the gate can admit.

"Experiment: hold a client's other writes back while one is deferred" gives each client a congestion window for each set. One run each, of one build:

| | Without | With |
|---|---|---|
| Moves, publishes and removes done, a second | 11; 13; 30 | 84; 78; 140 |
| Writes that ended unknown | 77,007 | 13,127 |
| Requests for each call served | 15.6 | 8.1 |
| Median `stat`, ms | 87 | 11 |
| Groups that changed their leader | 87 | 258 |

So it helps, and the collapse goes on. The storage nodes took 1.3 of the 3 cores, and in a profile their largest part was erasing the blocks of publishes that had been given up.
It changes the path of every write, and has no test yet, so it is only in the history.

## Not built

- **Shedding by two nodes of three.** We meant to, until the counts showed that the third had been full.
- **Shedding when no peer answers.** If every link is full, all nodes would shed, and the probes of a quiet crowd would double its packets.
- **Moving shards off a slow set.** A move copies the shard, from nodes that are short of time, and which hosts are starved changes within minutes.
