# Hot files, and uneven load

## The problem

A node sends about 200 MB/s. A file of 2 MB is read from 4 or 10 nodes and a small one from 3, however large the region is. And when files
are merely unequal in popularity, the busiest node sets the pace. A model of `bulk.toml` with blocks placed at random let 8, 32 and
128 nodes reach 88, 67 and 37% of their links before the first was full, and with 50 files a node 88, 80 and 63%.

## Options

- *A cache in the client* does nothing for a thousand jobs that each read the file once.
- *Coalescing reads at the disk* saves the disk, which the page cache does already, and not the link.
- *Reading parity* spreads a span over 14 nodes and not 10. That evens out load, but is no answer to one file.
- *The couriers' memory* holds whole spans, so each node that helped would fetch 40 MB to serve a few blocks.

## Lending

A node counts what is asked of each block. Beyond about 40 MB/s it answers "crowded", with a number, and the reader goes to any one of
that many nodes, which all readers rank alike. Such a lender reads the block once and keeps it for 10 s. If it fails, the reader goes
back to the disk and insists. Nobody has to remember anything, so it works for a reader's first read, at the price of one short round trip.

`scripts/bench-keeper read --nodes 16 --mbit 800 --seconds 3`, one run each, on one machine:

| one file of 2 MB | MB/s | of all links | idlest link | slowest 1% |
|---|---|---|---|---|
| from its own disks | 987 | 62% | 0% | 381 ms |
| a lender for each 16 MiB of recent demand | 933 | 58% | 13% | 468 ms |
| a lender for each three reads of the block | 1,477 | 92% | 91% | 254 ms |

The second row was the wrong guess. With four lenders for each of ten blocks, some node lends five, and is as full as a holder was.

## Sparing busy nodes

A client notes how slow each node has lately been. A read of a whole span takes parity in place of a block whose node is twice as slow as usual
and as its stand-in. That moves no more bytes. A short read would have to fetch ten times as many, and never does it.

Hedges now have a budget too, of 2% of what is read. A reader that has spent it waits five times as long before it calls a read late or a node silent.

`bulk.toml` on 32 nodes of 400 Mbit/s, for 10 s after 2 s of warming up, one run each:

| | links used | idlest link | verified, of all links |
|---|---|---|---|
| lending, and a budget for late reads | 94% | 72% | 71% |
| and sparing | 98% | 81% | 73% |
| the same for 14 s, after 14 s, with 64 calls in flight and not 96 | 96% | 87% | 74% |
| and the budget covers silence too | 87% | 64% | 83% |

We first put the gap between sent and verified down to bytes that had been read ahead, but a longer run did not close it. It was hedging: with a
short queue on a full link TCP starves some connections for over 300 ms, and a silent node was hedged around whatever the budget said.

On 8 nodes of 1,600 Mbit/s, before sparing and that last change, the verified share was 83%.
[Later runs](../docs/scaling.md#bytes) had 128 such nodes, and six separate machines.

Sparing did harm where nothing was busy. On loopback a read's time is mostly its place in the reader's own queue, and a profile of `bench op read` had 9% of
the client rebuilding blocks. Slowness is now reckoned against 10 ms at least. The coder's largest entries in the profile went from 4 to 6% of the client to 2%; the rate changed by less than its noise.
