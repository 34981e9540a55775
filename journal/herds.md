# A herd on a file that its region lacks

## The problem

Many jobs open a new file at once, in a region that has yet to copy it. A study saw it cross the long link up to 3.4 times, and one node send 17 to 21 times its length to 48 readers. There were three causes, by reading:

1. A reader leaves a courier that has not answered for 180 ms, and the next courier went abroad again. A herd is just what makes a courier slow.
2. When its source stood still, a courier asked for one more block every 2 s.
3. A reader who waited at a courier was served by that courier, however many others were.

**The limit** is one crossing, and an equal share of the readers for each node.

## What was built

- **A courier asks the two before it** for a span of over 256 KiB, before it goes abroad. Nobody asks a later one, so no two wait for each other.
- **No further block is asked for** while more stand still than the others could make up for.
- **A courier counts what is asked of a span**, and beyond 32 MiB answers "crowded", as a disk does. It first waits up to a second for the span to be stored, so that [lenders](crowds.md) spread over the disks. A lender that finds no block there borrows from the courier, so a herd is spread also when the disks are full.

"Stored: read the disks" as an answer of its own was not built. The disks would have sent the same readers on to the same lenders, one round trip later.

## Measured

`scripts/bench-link BINARY herd`: 500 readers, each a process, on 16 cores of an EPYC with both regions' 28 storage nodes. The source stands still for a second. Release builds, three runs each, in turn.

| | b20ce29f, before | c39fdd95 | Target |
|---|---|---|---|
| 40 MB: times that it crossed | 9.7, 3.7, 2.4 | **2.2, 3.2, 2.5** | under 1.1 |
| 40 MB: the busiest node over the mean | 2.0, 3.2, 2.9 | 1.3, 1.2, 1.2 | at most 3 |
| 2 MB: times that it crossed | 2.1, 2.1, 2.1 | **1.15, 1.4, 1.9** | |
| 2 MB: the busiest node over the mean | 7.8, 7.2, 9.0 | 1.3, 1.6, 1.4 | |

So the readers were spread, but the span still crossed again, though every test in the simulator had it cross once. The simulator's nodes are never short of CPU.

## The wrong guesses

*That the first courier has a trip by the time the second asks.* The second only joined a trip that a reader had begun, so as not to wait for a courier without a route. But readers can leave before their handshake with the first has ended. It now asks as a reader does.

*That a courier which does not answer for a second stands still.* We take it that the second courier's own handshake waits behind the herd's. With more than four readers waiting, it now gives up only when the connection or the registry does. A lone reader waits as before.

These two were measured only with unoptimised builds, on 8 cores, and with fewer readers. The script no longer paused the west while the file was saved, which had made its nodes look silent to each other.

| Times that it crossed | 100 readers of 10 MB | 200 readers of 2 MB |
|---|---|---|
| the second asks as a reader does | 2.55, 1.04 | 2.14 |
| and waits while a herd does | 1.29, 1.14, 1.57 | 1.12, 1.11 |

**The target was still missed**, and the full gate was not run again. What is left is no second copy, but parts of one. We suppose those are blocks asked for again after the pause, and did not trace them.
The count is of all that the east's storage nodes send, so heartbeats and handshakes are in it. For 10 MB they were at most 0.04, which would be 0.2 for 2 MB.
With so few readers the busiest node sent 2.1 to 2.3 and 4.0 to 4.6 times the mean, since the first 32 MiB are always the courier's.

## The cause: mends

That guess was wrong too. With 500 readers on 32 cores, a release build of b0b17178 crossed 1.9, 2.6 and 2.7 times for 40 MB, and 1.07, 1.07 and 2.3 for 2 MB.
A log of each block that a node asked for then showed that the couriers had each span cross exactly once. The rest were whole spans, fetched by disks that [mended a block which had just arrived](bugs/4570-a-herd-had-disks-fetch-its-span-again.md).
We had changed the couriers twice by reading, and the log took one run.

| 300 readers of 40 MB, on 8 cores of a Xeon, without LTO | Before | After |
|---|---|---|
| Times that it crossed | 1.96, 2.25 | **1.016, 1.020** |
| The busiest node over the mean | 2.2, 1.7 | 2.1, 2.0 |

**With 500 readers it is not shown.** The only runs had those 8 cores shared with two suites of the simulator, on a machine that was short of memory. There 40 MB took 43 s and crossed **8.8** times, and a second run was cut off, unfinished, after roughly a minute.
2 MB crossed 1.11 times, and the busiest node sent 3.4 times the mean. We did not trace that. A node that starves for long counts as silent, and nobody borrows from such a courier, which is the first thing to look at.
A third run, with one such suite beside it, took 58 s and crossed 7.4 times. Its logs have repairs that look for successors, so the registry had begun to give starved nodes up.
