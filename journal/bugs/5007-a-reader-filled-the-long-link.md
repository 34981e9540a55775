# 5007: one reader filled the long link, and that was taken for a cut

**Found by** the review of b8b6e82a.

**Showed.** One `cat` of 160 MiB over 30 Mbit/s, with eight storage nodes, failed after 3 s, and writes were refused as in a cut.

**Cause.** Every courier began with a window of 1 MiB and as much credit, and went back to that when idle. About three windows are asked for before a probe shows the queue, so the link held seconds of bytes. The other region's heartbeats waited behind them, its nodes counted as silent, and a courier with no source says `Missing`.

**Fix.** A node that knows nothing of the link begins with 128 KiB, and doubles that in each round without a queue, up to 1 MiB, and stops while a probe is late. It then rests at half of what the link last bore, from 128 KiB to 1 MiB. And while a node's own reads from a region are arriving, it does not believe that most of that region is silent.

**Options that lost**, by reckoning. To divide 1 MiB among the nodes, as the backlog does, gives 32 KiB in a region of 500, for good: every read of a median file from abroad would take a dozen round trips, on the very links that could bear most. A separate window of 1 MiB for short spans keeps their two round trips, and keeps the bug for a `get -r`.

**A failed attempt.** Without the doubling, a reader beside a backlog got 8 MiB in 3.9 s, where `a_backlog_fills_the_link_and_holds_up_neither_writes_nor_small_files_nor_readers` allows 3. A plain doubling then gave a queue of 10 s in the model of `congestion.rs`, for two reasons. The least of three probes goes on looking good for rounds, so the doubling now heeds the newest. And a long queue that drained at the least rates passed for a longer route after 2 s, which let the windows grow again. That mistake was there before, and is mended too.

The doubling still left that reader at 4.7 s, since the backlog's own queue cut a small window, which then grew slowly. So the variants were run in the model: one reader of 8 MiB beside a backlog on 8 MB/s (15 shapes), and all nodes beginning at once on 30 to 100 Mbit/s (6 shapes). *Stop* means that readers ask for nothing while a probe is 100 ms late.

| Readers' window | The read, s | Longest queue, s |
|---|---|---|
| 1 MiB, as in 0.3.0 | 2.1 to 2.9 | 3.3 to 44 |
| 128 KiB | 2.2 to 6.1 | 0.2 to 0.8 |
| 128 KiB, doubling until the first cut | 2.4 to 6.1 | 0.3 to 1.1 |
| the same, and stop | 2.1 to 6.1 | 0.2 to 0.6 |
| 512 KiB, doubling until the first cut, and stop | 2.1 to 3.3 | 0.5 to 2.1 |
| **128 KiB, doubling also after cuts while the newest probe is within 50 ms, and stop** | 1.9 to 2.7 | 0.6 to 1.0 |

To begin at three times the backlog's window gave a queue of 3.8 s.

**Cost.** By reckoning, a node's first file of 2 MB from a region takes about five round trips, and not two. On a fast link the next few reads win that back.

**Test.** `regions/5007-*.py`, and `readers_who_begin_on_all_nodes_at_once_do_not_make_a_slow_link_look_cut` in `congestion.rs`.
