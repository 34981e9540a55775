# Sharing the long link

## The problem

Each courier asked for whole spans until 192 MiB were under way, and a region had no limit. By calculation, a backlog of 600 GB would have had 1,100 nodes ask for 220 GB at once, of a link that holds 2 GB.
That is 17 s of queue in front of the logs. Within a node all spans stood in one line, so a file of 2 MB waited behind every large one.

**The limit** is the link's rate with an empty queue. A write from afar may take 50 ms more than its round trip and needs about half of that itself, so the queue must mostly stay under 25 ms.
A block of 4 MiB is 84 ms of a link of 50 MB/s. So blocks have to cross in pieces, whatever decides the rate.

## Options

| | Why not |
|---|---|
| A setting for the link's rate, divided by the nodes | The operator has to know it, other traffic changes it, and an idle node's share is wasted. |
| A window of bytes under way, which grows while pieces come promptly | A piece's time is also its disk's seek and TCP's slow start, and a disk that hangs holds the window. |
| A fixed number of bytes in the queue for each node, as in TCP Vegas | The delay is then the nodes' number over the link's rate, which nobody knows. |
| The sender paces a whole block | Its connection would hold up all behind it, and a reader could not overtake. |
| **Each node paces its requests, and times short calls across the same link** | |

Only the last was built. `maintenance/src/congestion.rs` is the rule, with no clock or connection, and `long_link.rs` has the lines and the probes.

- A node may ask for a *window* in each round trip plus delay. Nothing counts bytes under way, so a slow disk does not matter.
- The delay is the least of three probes, each of another node, less the shortest ever seen. Above 8 ms the window is cut by the queue's share and 8% more. That empties the queue, so the shortest round trip is seen again.
- It grows by 2% a round trip, and twice as fast after each eight without a cut. No constant is a rate, so the same ones serve 8 MB/s and 13 GB/s.
- Readers have a second window, which bears 25 ms. So the backlog of *every* node gives way to the readers of one, with no message between them.
- A spinning disk reads the rest of a block with its first piece, so that pieces cost no seeks. That was not measured.

## What failed: delay that is not ours

A busy machine or a longer route looks like a queue. A node that slows down for it in vain stops copying, and files stay in one region. We tried four rules on the model in `congestion.rs`'s tests: 8 nodes, 50 MB/s, 150 ms, the second 20 s of 40.
Each cell has the share of the link that was used, and the slowest 1% of the queue.

| Rule | A plain queue | The route gets 80 ms longer | Probes vary by 0 to 60 ms |
|---|---|---|---|
| At its least window, a node takes the delay that it sees for foreign | 97%, 26 ms | 97%, 45 ms | 79%, **1,518 ms** |
| It first wants 6, then 12 slow probes in a row | 98%, 38 ms | **5%** | **7%** |
| The same up to 48, and it takes its window for least sooner | 97%, 31 ms; **110 ms** over 400 s | 98%, 97 ms | 87%, 89 ms |
| **The limit is three times the median difference between one probe and the next, and a delay is foreign after 2 s at the least window** | 98%, 28 ms; the same over 400 s | 97%, 35 ms | 95%, 55 ms |

The first and the third are contagious. One node that bears more keeps a queue, that drives the others to their least, and they learn to bear more too. The second never got there, since a node at its least sends four probes a second.
The last asks a question that a node's own queue cannot answer wrongly: a queue is smooth, and noise is not. The variation in the first three rows came from a weak hash, whose steps were nearly equal. The last rule took that for a queue, and used 13% until the model had a proper one.

**The least window was too large at first.** With 1 MiB for a region, the simulator's link of 8 MB/s was overfilled, and a write from afar took 426 ms in place of 90. It is now 256 KiB.

**So was the least piece.** On that link 64 KiB are 8 ms, which the rule took for noise to be borne, and the model's queue reached 57 ms against its test's 50. After a cut a piece may now be 32 KiB, which gave 31 ms. Its checksums are then 6% of the bytes.
The table above and the runs on real processes are from before that.

| The model, with the rule as it is | Used | Slowest 1% of the queue, ms |
|---|---|---|
| 8 MB/s, 60 ms, 6 nodes | 98% | 31 |
| 12.5 MB/s, 150 ms, 4 nodes | 97% | 46 |
| 50 MB/s, 10 ms, 8 nodes | 100% | 21 |
| 125 MB/s, 300 ms, 100 nodes | 99% | 35 |
| 1,250 MB/s, 60 ms, 14 nodes | 98% | 14 |
| 13,000 MB/s, 150 ms, 1,100 nodes | 98% | 20 |

When one of eight nodes asks for readers, those get 79% of the link. Their window grows three times as fast as the backlog's. At the same pace, 8 MiB took a reader 2.3 to 3.3 s on the model's link of 8 MB/s, and 3.4 s in the simulator. Now the model has 2.1 to 2.5.
The price is a longer queue while they read: 94 ms in place of 51, at 50 MB/s. On that slow link readers who go on for long get only half of it, and the queue reaches 400 ms, with either pace. The backlog's least rate is a third of such a link.

## Measured

`scripts/bench-link BINARY drain`: 14 storage nodes a region, 150 ms, 400 Mbit/s, a backlog of 60 s, and 100 writes a second from the west. Release builds on 8 cores of an EPYC, while two other such runs had its other 24.
Three runs each, in turn with b20ce29f, which has the capped relay and none of this. The host took much of the CPU away during the first, whose median write took 200 ms in place of 170.

| | Files of 100 MB | Files of 2 MB | Target |
|---|---|---|---|
| b20ce29f | no run had ended after 125 s | the same | |
| Seconds until `status` showed no backlog | 77.6, 74.2, 74.2 | 76.1, 67.6, 69.0 | |
| Share of the link | **0.77, 0.81, 0.81** | **0.79**, 0.89, 0.87 | over 0.85 |
| Bytes that crossed, over the files' | 1.02 each time | 1.02 each time | under 1.05 |
| Slowest 1% of the slowest write, ms | **355, 288**, 224 | **477**, 202, 196 | 250 |
| A new file of 2 MB is logged as copied after, s | 2.3, 1.7, 2.0 | 47, 38, 45 | |
| The end that `status` foretold after 20 s | 106, 88, 92 | 90, 68, 71 | |

**The target is met in two runs of three for small files, and missed for large ones.** The 125 s include about 20 of setting up, and we did not look at where the old build's time went.

## What stands in the way

- The time counts the nodes' waking, and up to 3 s until the last copies are logged. That is most of what small files lose.
- Large files lose 6 s more. We take that for the end of the drain, and did not trace it: 90 spans fall unevenly on 14 couriers, and the last ones need 31 round trips to grow at full speed.
  Doubling the growth after four round trips in place of eight took the model's queue on 12.5 MB/s from 45 ms to 55, so we left it. Letting an idle courier take another's spans would end the cause.
- The forecast is late for large files, since the backlog counts a file until its last span is there.
- Small files take turns with large ones, but among themselves the oldest go first. And a node has at most 2,048 files under way, so that many large ones still hold up the rest.
- The relay's queue drops nothing. A link whose queue holds under 8 ms shows loss and no delay, and there only TCP limits the rate, as it did before. No real link was tried.

## A second look at large files

Release builds of b0b17178 on 12 cores of an EPYC used 0.82, 0.82 and 0.65 of the link, and the slowest 1% of writes took 238, 251 and 531 ms. The host took much of the CPU away. A record of the bytes over time, on the Xeon, showed where the 13 s go:

| | Seconds |
|---|---|
| In the steady state the couriers get 47 MB/s of 50. Up to 1 MB/s is the logs' and other traffic | 3.9 |
| Each piece's checksums, and the other framing | 1.3 |
| The start: waking, and an overshoot after which the link is half empty | 2.7 |
| The end: the last couriers grow into the room that the others leave | 3.4 |
| Storing the last span, logging that, and the next `status` | about 1.5 |

The target allows 10.6. We gave the model a finite backlog, of 180 spans that fall on 14 nodes at random, and probes that vary by 3 ms. These are means of six or eight seeds, over the whole drain:

| Rule | Used | Slowest 1% of the queue, ms |
|---|---|---|
| As it was | 0.928 | 67 |
| Growth that doubles every second round once six were quiet | 0.908 | 115 |
| A node's share grows with its backlog, so that all end together | 0.931 to 0.933 | 38 to 44 |
| Only a cut of 5% in place of 8 | 0.926 | 72 |
| Only growth of at most 20% a round in place of 30 | 0.918 | 38 |
| Only no further cut while the queue is draining | 0.935 | 56 |
| The last three together | 0.942 | 38 |

Faster growth loses, since each overshoot costs more than it gained. The last row broke two of the model's bounds: 57 ms for a round trip of 300, and 130 ms while readers read.
**What was built** has a cut of 6%, and spares only the backlog the further cuts. It keeps all those bounds.

**On real processes no gain is shown, and the target is still missed.** One run used 0.817, with writes at 248 ms, on 8 cores of a machine at a load of over 100. With a backlog of 20 s and those cores shared, it used 0.66 and 0.62, and the old rule 0.62 in between.
Not built: a read without checksums for the link, which the source would check, since the courier checks the span's digest anyway. That is the 1.3 s.
