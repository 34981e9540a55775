# What a replica keeps in memory, and how it reads the rest

In [the baseline](baseline.md) `DiskStore::get` took 2.3 cores of the main job and 1.5 of `create`. Every listing scanned
fjall. Every save asked it for an outcome and a name that were not there. And each flush evicted the keys that it wrote,
which are the hot ones.

## Runs and rows

| Cache | A lookup | A missing name | A listing | Beyond memory |
|---|---|---|---|---|
| single rows only | one probe | the store, once for each name | the store | 200 bytes for a hot file |
| whole directories only | one probe | free | free | about 20 KB for a hot file |
| **both, each with its own room** | one or two | free in a cached directory | free | as the first |

That table is reasoning. The main job's directories average 41 files, but the one that a random *file* is in has about 280.

So `store` has *runs*: a table may declare that rows which share their first eight key bytes belong together. A run is cached
packed and whole, up to 192 KiB. While there is room any read brings its run in; after that only a scan does. The state machines
still see plain keys, the coordinator gets the same for its children, and the simulator runs it all, with caches of 1 KiB to 1 MiB.
A cache of decoded directories in `tree` would save a decode too, but was not built: each table would need its own.

A flush is written to the store and then merged into what is cached. A read that a flush overtakes is not cached.

## What a write touches

| | Asked of fjall, before | Now | Rows written, before | Now |
|---|---|---|---|---|
| save of an empty file | outcome, name, directory after each flush | nothing | entry, outcome | entry, 1/24 page |
| save with blocks | and record, fence | nothing | and record, chores | the same |
| remove | outcome, a name not read lately | nothing | tombstone, 2 of history, outcome | tombstone, 2 of history, 1/24 page |
| whether a directory is empty | a scan over its tombstones | its own row, which counts | | |

These are counted from the code, for a directory that is cached. Its own row is written once a flush, however often it changes.

- **Outcomes** are in pages, ordered by when their requests were first sent, and expire a page at a time. The rule is the same as
  before. Sessions for each client would be smaller, but with many calls in flight and clients that vanish they need a new rule.
- **A key that is inserted and deleted between two flushes** never reaches the store.
- **Records and fences**: a shard remembers its highest fence and its youngest records. One get of an absent record had cost about
  19 µs in the main job, since fjall's memtable was cold in the processor's caches.

On 9 cores of a busy machine, one run each, the cache and the pages (`f2fb7b6`) took `create` from 48,700 a second to 71,300, on 7.5 cores both
times. With less copying (`4552b76`) a save cost a replica 4.4 µs to apply, and 3.4 more to decode, flush and compact.

In the main job, at 205,000 a second on 9 oversubscribed cores, reading state took 1.0 core, and listings were a sixth of that.
**That is 5 µs a read, where we expected under 1.** The profile is flat across hash tables, locks and reference counts, so we take it
for misses in the processor's caches. Putting a directory's own row into its run would halve them, but beyond memory would cost
a second read of the disk.

## Reads that miss

A reader that waits for the disk holds its worker and its shard's lock. So it gives up at the first miss, has that fetched on a
blocking thread, and begins again. That hop costs more than a read from the kernel's cache, so it is made only while the store's
reads average over 40 µs. Still waiting where they are: applying an entry, scans of history, and listings of a directory too wide for a run.

## Fifty million files

    scripts/bench BINARY beyond --dir /mnt/disk --seconds 10 --warm-up 10 --memory-mb 750
    scripts/bench BINARY beyond --dir /mnt/disk --scale 50 --seconds 15 --warm-up 25 --memory-mb 1100,750

Commit `03d03b1`, **one run**, on a quiet virtual machine: one region with three replicas, 16 cores for the servers, ext4 on a virtual
disk. Only 20,000 files have contents. A cap is a cgroup for each metadata node, which counts the kernel's cache too, and starts cold.

| Files | Memory of a node | A second | Of the first | `stat`, median and slowest 1% | Busy cores |
|---|---|---|---|---|---|
| 1 million | all | 395,800 | | 1.8, 3.5 ms | 12.7 |
| 1 million | 750 MB | 356,900 | 90% | 2.0, 4.3 ms | 12.9 |
| 50 million | all | 242,800 | 61% | 2.9, 5.8 ms | 13.3 |
| 50 million | 1,100 MB, two fifths of the store | 101,300 | **26%** | 7.3, 14.7 ms | 13.5 |
| 50 million | 750 MB, about a quarter | **two nodes died as they neared the cap** | | | |

**A file takes 55 bytes** in each replica's store, against a limit of 200. That is the whole directory on disk, with the outcomes
of all 50 million saves and no history. Before compression, with 5 million files, an entry was 74 bytes, the directories added 3 a file,
and outcomes 46 for ten minutes. Small stores look worse, 150 bytes at a million files, because of fjall's journals.

**The target of half the throughput in a quarter of the memory is missed.** Under the cap of 1,100 MB a node's heap was about 680 MB,
of which its caches were allowed 220. That left little for the kernel's cache: the disk did 45,000 reads a second, nearly one for two
calls, and a call cost the servers 133 µs instead of 32.

We had expected the store to be larger, and the rest of the heap to be negligible. Huge pages were the first surprise: with 32 threads
reading they took a process from 116 MB to 273, so the benchmark turned them off (`MIMALLOC_ALLOW_THP=0`).

Two causes were dealt with afterwards, and [more later](little-memory.md), where the next run is. The cache of paths could grow to 320 MiB whatever
the node's setting, and now follows it. And the allocator kept freed memory: with 2 million files and caches of 30 MB a heap was 190 MB,
and 120 with `MIMALLOC_PURGE_DELAY=0`, which the benchmark then set. That should let a node live in a quarter, but not double its rate.
For that we would try fetching in batches through io_uring instead of a thread for each, and smaller cached rows.
