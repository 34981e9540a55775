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
[Later runs](measurements/scaling.md#bytes) had 128 such nodes, and 32 separate machines.

Sparing did harm where nothing was busy. On loopback a read's time is mostly its place in the reader's own queue, and a profile of `bench op read` had 9% of
the client rebuilding blocks. Slowness is now reckoned against 10 ms at least. The coder's largest entries in the profile went from 4 to 6% of the client to 2%; the rate changed by less than its noise.

## Slow links

With files of up to 128 MB and links of 100 Mbit/s, half of what 128 nodes could send was verified, and calls failed although no node had.

**The guess was wrong.** We blamed reading 80 MB ahead, and the 15 s that a block is given. A probe on 8 nodes with 96 calls in flight counted 1,898 failed reads of
blocks, of which 10 had waited 15 s. The client had hung up 556 times: TCP starves some connections for more than the 2 s after which a node is taken for dead, and all that
was on its way is then asked for again. [Copying](copying.md) had met the same. Reading ahead is unchanged. A smaller window would not help a thousand readers of one span each.

Every limit on time had the same fault, and took a slow network for a failure:

| Limit | Now |
|---|---|
| silence: 300 ms for a hedge, 1 s for a write, 2 s to hang up | A quiet bulk connection has the node pinged on the connection for short calls. While that is answered the node is not silent, and the bulk one gets 15 s. |
| a late read is hedged | Not while its bytes move, unless others have shown that the network can do better. A reader in debt waits 25 times as long. |
| 15 s for a block, 60 s for a copy's, 3 s for a writer's last ones | They run from when the call's bytes, or those ahead of it, last moved. |
| the client's timeout, for each span | No new attempt begins after it, but one that is moving may end. |
| 60 s to send a block, which the new tests found | 60 s for 256 KiB. |

Longer limits alone would have made every dead node dearer. And not all bytes on a connection can count as progress, or a disk that hangs would be waited for as long as its
neighbours were busy. So they count for a read until 16 later calls have been answered, and for a write until the node has read it.

`scripts/bench-keeper read --mbit 100` on 8 nodes for 10 s after 10 s, one run each, on a loaded machine, before the last row of that table:

| Calls in flight | 24, before | after | 96, before | after |
|---|---|---|---|---|
| failed calls | 0 | 0 | 46 | 0 |
| hang-ups | 53 | 0 | 556 | 0 |
| MB of spans read, of MB sent, in the whole run | 71% | 81% | 17% | 83% |
| verified in those 10 s, of all links | 53% | 56% | 19% | 47% |

The last row misleads, and so in part did the first finding: a call takes up to 30 s here, and what is on its way at the end is not counted. With 24 in flight for 40 s after 40 s,
80% was verified, and 92% of what was sent. [Larger runs](measurements/scaling.md#bytes) have up to 128 nodes. One stream on loopback is as fast as it was, within a wide noise: the medians were 4,449 and 4,835 MB/s for seven reads of
1 GB, and 1,682 and 1,580 for three writes. `testing/simulator/tests/keeper/narrow_links.rs` reads, writes and copies over links that outlast every limit, and all four tests fail without the fix.

**Left open.** Hedges still ask for 3 to 7% more bytes, and 12% in the shortest runs, in which each client spends its first credit. A connection that starves for 15 s is still closed, and one that stalls for 10 s in a write.
A reader that waits for a courier cannot see its progress, and is told to retry later at its timeout, while the span goes on crossing. And on cores that other work had overloaded (a load of 130 to 240 on 16), 128 nodes
still had 20 failed calls. All errors of blocks in that run were nodes found unreachable, and we did not look further.
