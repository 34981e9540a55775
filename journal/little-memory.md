# A node with little memory

[The first run of 50 million files](caching-state.md) killed two nodes at a cap of 750 MB, and gave 26% of the rate of 1 million at 1,100 MB.
Now **nodes live in a quarter of their metadata, but half the throughput is still missed: we measured 25%.**

## What the heap held

- **Threads.** Each miss was a blocking task, 32 at a time. But tokio starts a thread whenever none is idle, and on a busy machine we
  counted up to 218. With a `cache` of 40 MB and no huge pages, the heap was 194 MB at 130 threads and 246 at 218. Misses now queue
  for runners that start one after another, and we counted 42 to 67 threads in all. That is an observation, not a bound.
- **The allocator.** With its default settings, a `cache` of 60 MB and about 3 million files, two nodes died at 580 MB within seconds.
  With 6 million they now take 181. A node with little memory turns huge pages off, and gives freed memory back after 100 ms.
- **Caches beyond the setting.** Paths came on top of it, and both they and rows were weighed too lightly, by our count of their slots.

| 6 million files, a busy machine, one run each | `cache`, MB | Most resident, MB |
|---|---|---|
| main job | 17, 60, 256 | 145, 181, 390 |
| main job, with huge pages | 600 | 992 |
| `create` | 17, 120 | 196, 310 |

Without a `cache` a node takes a quarter of what its machine or cgroup has beyond 256 MiB.

## A home for each shard: built, and not kept

A client keeps to one replica, so all three cached the same things. We had clients read each shard from one replica once a store
was over half of its node's memory, except when they read it twice in a row. That costs connections and batching, and changes the wire.
We did not use the disk's pace as the sign, since it would improve and switch the remedy off.

**It showed no gain in throughput, and is not in this history. Yet the figures for 50 million files were taken with it**,
and so were most of those with a `cache` of 60 MB or less. With 6 million files in 190 MB, on a busy machine, one run of 5 s each:

| | A second | Disk reads a second | MB/s read |
|---|---|---|---|
| with homes | 64,300 | 25,300 | 324 |
| without homes | 64,600 | 36,500 | 266 |
| fetching on other threads from 10 µs a read, not 40 | 43,300 | 16,300 | 169 |
| tables advised as random, from outside | 55,000 | 12,400 | 63 |

The reads are those of the whole machine, where others were building, so only the last column is ours alone. It shows that
read-ahead, 8 MiB on that disk, multiplies what is read. fjall opens its own files, so we have no clean way to turn it off.

## Fifty million files

**One run each**, without link-time optimisation: 3 replicas with 2 threads each, 16 cores for the servers, default settings. The steps
were those of `scripts/bench beyond`, but the trees were made in memory and copied to the disk. The capped run began cold and warmed for 25 s.

| Files | Memory of a node | A second | `stat`, median and slowest 1% | Metadata nodes' µs a call | Most resident |
|---|---|---|---|---|---|
| 1 million | all | 321,400 | 2.3, 4.5 ms | 19 | 411 MB |
| 50 million | 782 MB, a quarter of the store | 80,900, or **25%** | 8.8, 21.3 ms | 143 | 270 MB |

A file took 62 to 67 bytes when the run began. One store was looked at afterwards and had shrunk to 55, so **compaction was still
going on**, and some of the CPU and of the 28,700 reads a second were its own. Making the tree took 7 minutes, and left no time for the
runs that were planned without homes, without read-ahead and without a cap. So the earlier 61% without a cap is still unexplained.

## Does the disk forbid half?

Not by these figures. Half is 161,000 calls a second. At 0.36 reads a call that is 57,000 reads a second; this kind of disk has done 45,000,
and we never measured its limit. **CPU forbids it first**: at 143 µs a call it would take 23 cores of the 16. With this skew the
hottest 300,000 files get 70% of the picks, so three in ten miss our cache, and each may need its directory's row and its path as well.
A profile at 6 million was flat: fetching was 45% of a node, `pread` 15%, and switching threads 13%. Next we would wait for compaction
before measuring, turn read-ahead off, and keep a directory's row beside its entries.
