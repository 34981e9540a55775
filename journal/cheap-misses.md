# A cheap miss

## The problem

A cluster that is ten times its memory (`bench-crowd --aged`) took 265 µs of metadata CPU a call, and a young one of the same shape 89.
A cold row cost about 55 µs outside the kernel. It went from the port to a runner, through fjall's skip list, filters, index and cache of blocks, into a sleep, and back.
A listing took 3 to 5 reads. And with a backlog [the port's batches](cold-reads.md) stopped, since a wait for a core looked like a slow disk. Reads then moved to handlers, 10,500 a second where there had been 800, which made the backlog worse.

The limit is two system calls, a checksum and a decompression: about 5 µs with warm processor caches.

## The options

| | For | Against |
|---|---|---|
| io_uring on one thread | One system call for a round | Many containers forbid it, so it needs a second way. Not built |
| `fadvise` a batch, then `pread` it, on a runner | Works everywhere | Still two wake-ups for a batch, and a wait for a core. **Kept for what the next cannot read** |
| **`preadv2` with `RWF_NOWAIT`, on the port's thread** | No other thread. A block in the kernel's cache is answered in the same round | Three system calls for a true miss. tmpfs and some other file systems refuse it |
| A fork of lsm-tree with a get in two steps | No second index | A fork to keep up |
| **Our own reader of its tables** | No skip list, and not the lock that fjall holds while it syncs a manifest | Its index of blocks is a copy of one that fjall hides |

## The design

**The reader** (`kv/src/disk/reader`) keeps one version of the tree, and Bloom filters of all keys that were written since. For any other key that version is right, however old it is.
A key that may be recent goes to fjall, and so does a scan that leaves its run or spans over 16 blocks. The compactor moves the reader on, and in its idle time reads which runs each upper table has.
So a listing skips those tables, and takes its adjacent blocks in one read. The files keep their format.
A new store also gives its last level a filter of five bits a key. An older one keeps the options that it was made with.

A read that may not wait keeps no state. It fails, having begun the disk's read, and is simply made again. Blocks that it has already read stay in fjall's cache, or a read that needs two tables could lose each in turn.

**The port** (`metadata/src/reads/cold.rs`) tries each miss at once, and again in later rounds. After 20 looks, or if the reader is unable, a runner waits for the row. The call stays at the port all that time.
It is refused if no runner admits it in 250 ms. No mean of fetch times is left. The applier's rehearsals begin all their reads before they wait for the first.

**The cache of rows** (`kv/src/rows`) packs them into logs, and evicts by S3-FIFO. We found that the old one had lost its policy: a row is fetched for a read, which uses it at once, so every row of the long tail counted as used twice.
The known paths are kept in the same way, at half their size.

## What each change gains

### The store alone, on a real disk

Six million rows on ext4 on a virtual disk, with the kernel's cache dropped before each run. Eight random gets each millisecond, 24,000 in all. Three runs each, in turn. The disk read 5.8 KB for each row in all of them.

| | µs of CPU a row, with the kernel's |
|---|---|
| fjall, in batches of four on 32 threads that wait | 88, 90, 82 |
| The reader, in the same way | 75, 77, 68 |
| **The reader, on one thread that never waits** | **30, 31, 32** |

A row took 1.9 looks, and one row in 72,000 had to wait. So most of a miss was the threads, and not fjall.

### The cache alone

Five million rows of 91 bytes, Zipf 0.99, 25 MB. Each miss is fetched and then read, as on a server. The share that misses, after nine million reads:

| As it was | Packed, with the old policy | **Packed, first use not counted** | The best possible |
|---|---|---|---|
| 0.308 | 0.272 | **0.236** | 0.213 |

### The crowd

`bench-crowd --regions 1 --writes 3 --clients 13000 --rates 17000 --aged --scale 0.25 --retention 10 --timeout 5s --seconds 20`, with five cores for the servers, frame pointers and no LTO.
**One run each, and the machine's other cores were building.** The servers' cores were full or nearly so, and full cores take larger batches. So the µs a call understate each gain, and the reads and the waits say more.

| Each row adds to the one above | Served | Failed | µs a call | Reads a call | `stat`, median and slowest 1%, ms |
|---|---|---|---|---|---|
| Before; two runs, both with a backlog | 8,004; 14,244 | 153,649; 122,383 | 425; 309 | | seconds |
| The reader, and fetching at the port | 16,986 | 0 | 255 | 1.12 | 26, 142 |
| Packed rows, and warm buffers | 17,038 | 0 | 252 | 0.99 | 13, 135 |
| Packed paths, and the queues of [pruning from memory](pruning-from-memory.md) | 17,023 | 0 | 237 | 0.82 | 4.9, 40 |
| A filter on the last level | 17,062 | 0 | 227 | 0.77 | 4.1, 20 |
| The last but one under the older model, where runners read | 17,186 | 2,569 | 255 | 0.81 | 20, 143 |

With the first change the port handed 172 calls a second to handlers, though the cores were full. These runs are too short to fill the cache of rows, so they do not show its policy. None kept the bounds.

The same on the real disk, with no model, 4,000 clients, 8,000 calls a second, and the tables dropped from the kernel's cache every 0.3 s. One run each, without the last level's filter:

| | µs a call | Of that, fetching rows | `stat`, median and slowest 1%, ms |
|---|---|---|---|
| Before | 430 | 105 | 3.5, 40 |
| After, with pruning's queues | 419 | 44, and up to 26 in the kernel that the profile could not place | 3.3, 19 |

That is less than we had hoped. But the load and the storage nodes, which are unchanged, took 22% and 30% more in the second row, so the machine was slower then.

A young cluster in one region, one run each in turn: 43.8 µs a call before and 45.7 after at 50,000 a second, where the later run missed one bound. With `--zipf 0 --writes 10` at 25,000 it was 104.3 and 104.0. A lone caller was not measured.

## The model of a disk

`scripts/slow_disks.c` slept in `pread64`. It now also refuses a read that may not wait, counts it, and gives its bytes once, 100 µs later. No read is taken to be in the kernel's cache, as before.
With the older model nothing gets round the sleep: tmpfs refuses `RWF_NOWAIT`, and the runners wait. Neither model charges the kernel's work on a real read, which took the port 20 µs a call on the virtual disk.

## What failed, and wrong guesses

- **A hit is no cheaper, and may be dearer.** It follows three pointers where it followed four, but it copies the value. Asking the caches took the port 7.7 µs a call before and 9.2 after, in profiles that differ by a twentieth throughout. Nearly all of that is waiting for memory.
- **Huge pages**, which a node with a small `cache` turns off, took a call from 252 µs to 249 in two runs side by side, and the largest node from 784 MB to 1,600. They stay off.
- **Every block went into fjall's cache at first**, at 2.3 µs a call, and was decoded in three cold buffers. Now only a block that will be asked for again does, and the allocator's threads keep blocks of up to 8 KiB.
  Reading and decoding at the port fell from 8.0 µs a call to 5.6 with both.
- **At first the port began no read while half of the runners' room was taken.** That repeated the old mistake: runners that only lack a core fill it too, and the port's misses then keep it full. We found that by reading, and did not measure it.
- **The row is not handed to its read.** It enters the cache, and the read is stepped again at once, while those lines are warm.
- A tombstone at the head of each run would have let fjall's own filters rule out a table for a listing. But a compaction can take it down without the run's rows.

## What it costs

- Memory beside the `cache`: by our reckoning a hundredth of the store for the second index, a little less for the last level's filter, 2 bytes for each run of an upper table, and 256 KiB for each 65,000 keys in the memtables.
- Each upper table is read once more after it is written, and after a start.
- To begin a read can block, if the file system must read its own metadata or the disk's queue is full. So a thread of the port begins none while 64 of its reads have outlasted their looks.
- The port's own threads now do the reading, the kernel's part included. So a cold crowd needs their helpers sooner.
- A lone cold read is looked for every 100 µs, where its handler was woken.

## What stands in the way

A cold row still takes the port about 20 µs in the crowd, a quarter of it in the kernel. Most of the rest is misses of the processor's cache, one after another: filters, the index, the slot of the row.
At full size, with the other changes of that day, a call made 0.69 reads where 0.45 would do.
A round's misses could prefetch for each other. And a node that has just started meets each directory for the first time, at up to three reads each, though their rows lie together in a few thousand blocks.
