# Copying between regions

## Two levels, and no master

Shards are shared out among a region's live storage nodes, each of which follows its shards' chores. If that node also
did the copying, one busy directory or one large file would use one machine's link, and a reader would have to know who
holds a shard just now. So each span has a *courier*, picked from the map by its id ([a short one](small-files.md) by its shard). Followers and readers both ask
it, and it makes one trip for all of them. Two followers that both think a shard theirs still cause one copy.

Readers are answered from the courier's memory, and not told to read the disks again. That works while those are dead or
full. A copy with a dead disk is stored on the others and its chore stays queued, so the backlog counts what is not yet
whole. The retry rebuilds the missing blocks from the local ones.

The courier does not use the client's reader. That hedges when a block is slow, and across a link every hedge is paid for.

## Measured

`scripts/bench-keeper copy`: 8 storage nodes a region, 150 ms, the link limited to 1 Gbit/s with a 20 ms queue, disks
in memory. One 32-core VM with a load average of 140 to 190 from other work, one run a row.

| 150 files of 8 MB | MB/s | of raw TCP (123 MB/s) | bytes that crossed |
|---|---|---|---|
| first version | 71 | 58% | 150% |
| the disks are asked again after queueing | 68 | 55% | 150% |
| bulk connections bear 15 s of silence | 108 | 88% | 101% |

20,000 files of 4 KiB drained at 2,800 a second, on the same machine.

The first guess at the 150% was wrong: that keepers disagreed about who was alive, and two fetched one span. The logs
showed 204 connections given up as silent. With 256 streams in one queue TCP starves some for more than two seconds, and
hanging up threw away all that they had carried. Without a limit on the link, none of this shows.

## What the simulator found

A retry that asked a lagging replica saw no chore, took it for gone, and never came back, so the backlog stuck above
zero. Whole queues are now read again every ten seconds.
