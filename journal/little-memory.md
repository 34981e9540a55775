# A node with little memory

[The first run of 50 million files](caching-state.md) killed two nodes at a cap of 750 MB, and gave 26% of the rate of 1 million at 1,100 MB.
Now **nodes live in a quarter of their metadata, but half the throughput is still missed: we measured 34%**, up from 25%.
[The latest runs](#fifty-million-files-again) are at the end.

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

Without a `cache` a node then took a quarter, and now takes half, of what its machine or cgroup has beyond 256 MiB.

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
read-ahead, 8 MiB on that disk, multiplies what is read. It has been turned off since.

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

## What a miss cost

We profiled 10 million files with a `cache` of 30 MB in 260, on a busy machine. A call made 3.8 `pread`s and read 16 KB from the disk.

| Cause | Now |
|---|---|
| Filters and indexes were in parts, which blocks of data pushed out of fjall's cache. A get could read one of each for every level | They are whole, and stay in memory. From the size of an entry we reckon that at a fortieth of the store |
| Read-ahead filled the kernel's cache with pages that nobody wanted | It is off for fjall's tables. That takes interfaces that fjall leaves out of its documentation |
| A path read the coordinator's row of its last directory, only for a date | The date is in the link |
| A path brought up to 128 siblings along, even on a node that has the coordinator | Only from another node |
| A directory's row and the entry were fetched one after the other | In one go |
| A cached row took about 290 bytes, and a page of the kernel's cache is there for one file of its ninety | About 180 bytes, and our caches get half of the memory, not a quarter |
| Compaction took 18% of the CPU. One that a stop cuts short begins again at each start | The benchmark waits for it before a stop |

| 10 million files in 330 MB, a busy machine, one run each | A second | Metadata nodes' µs a call | `pread`s | Bytes from the disk |
|---|---|---|---|---|
| before, with a `cache` of 60 MB | 76,900 | 102 | 1.83 | 3,900 |
| now, with 90 MB, but with read-ahead | 103,400 | 71 | 0.76 | 3,600 |
| now, with 90 MB | 118,900 | 60 | 0.70 | 1,900 |

Checksums were under 1% and decompression 3%. Long scans, such as a snapshot's, have lost their read-ahead too. We have not measured what that costs them.

## Fifty million files, again

    cargo build --release
    scripts/bench target/release/tidewater beyond --dir /mnt/disk --seconds 15 --warm-up 60 --runs 3
    scripts/bench target/release/tidewater beyond --dir /mnt/disk --scale 50 --seconds 15 --warm-up 60 --runs 3

Commit `e146497` on a quiet virtual machine with 32 cores of an AMD EPYC, 16 of them for the servers. One region of 3 replicas, which share one virtual disk
with ext4. Each capped run began cold; the others followed each other on one cluster. The warm-up was 60 s where it had been 25, which favours these runs.
The first command goes on to caps that are too small to live in, so stop it after its third line.

| Files | Memory of a node | A second | Median, of the first | `stat`, median and slowest 1% | Servers' busy cores | Disk reads a second |
|---|---|---|---|---|---|---|
| 1 million | all | 369,040; 380,197; 386,152 | | 1.9, 3.4 ms | 9.8 | 1 |
| 50 million | all | 325,204; 324,785; 277,479 | 85% | 2.2, 4.0 ms | 9.4 | 0 |
| 50 million | 716 MB, a quarter of the store | 127,921; 133,933; 126,949 | **34%** | 4.7, 18.8 ms | 13.3 | 58,200 |

A file took 57 bytes, and a capped node had 556 MB resident at most. No call failed. The outcomes of the set-up expire after ten minutes, so they were
probably being pruned during the last uncapped run and the capped ones.

**The 61% without a cap was most likely the warm-up.** While there is room, a miss brings in its whole directory, and does so on a worker. With 10 million files that was
42% of the CPU after 8 s, at 88,000 a second, and 9% after 25 s, at 257,000. A node with a large cache pays that after every start.

## Why not half

Half is 190,000 a second. A call still makes about 0.45 reads of the disk, so that is 85,000 reads, and **this kind of disk gave `fio` 67,000** from 32 threads,
and no more from 96. That was on our other machine. A call also costs the servers 104 µs where it costs 26 with a million files, so the cores would not do either.
We had expected 0.33 reads and 470 MB. The kernel had only about 160 MB left, so our guess is that the directories' pages did not stay in it. The capped runs were not profiled.

- Reads in batches of 16 gave `fio` 192,000 a second on that disk, at a fifth of the CPU for each. fjall reads one block at a time.
- Homes for shards had saved three tenths of the reads, when reads were not yet the limit. They would be worth building again.
- A smaller `cache` was not tried at this size.
