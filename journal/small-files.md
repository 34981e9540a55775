# What a small file costs

## The problem

One operation in 200 of `main.toml` publishes a file, and those took 30% of the baseline's CPU. Reading the code, a stored file
in three regions cost 23 requests: three writes, and for each other region a call for chores, a call to the courier, three
confirmations, a read, three writes, and a log entry to say so. Each request to a disk also woke a second thread. Nothing was shared,
since chores were read every 10 ms and then scattered over all couriers.

## What was done

- Short blocks are [packed](packed-blocks.md), and written in batches.
- A read from the page cache, and a confirmation that a short block is missing, are answered where they arrive. The read uses
  `RWF_NOWAIT`, and goes to another thread only if it would wait for the disk.
- The courier of a short span is the node that follows its shard, so a batch of chores stays together. Its trips make their calls
  on a beat of 25 ms.
- The pause between calls for chores grows with the last batch, up to 250 ms, and the pause between log entries up to 3 s. With all 256 shards
  busy that is at most 170 entries a second for two regions, where it was up to 2,000.

We did not add calls that carry many spans. Calls that are made together already share a packet and a wake-up, and the courier keeps its one path.

## Measured

A load of nothing but publishes of `main.toml`'s sizes, in three regions on tmpfs. Servers had 10 cores of a busy machine, one run of 3 s each.

| 2,500 files a second | cores of all storage nodes | publish: median, slowest 1% |
|---|---|---|
| before | 7.0, with the servers' cores full | 61, 210 ms |
| in step and from the cache, but a file for each block | 6.1 | 9, 59 ms |
| and packed | 3.8 | 4, 19 ms |

So a file went from at least 2.8 ms to 1.5. At 4,000 a second it was 1.4 ms, and at 500, where little is shared, 4.8 against 7.3.
The profile is now flat: TLS, TCP and fresh pages for nine copies of a file whose *mean* is 20 KB, and waking threads.

## What failed

Fixed pauses of 250 ms and up to 3 s. Beside a writer of five files a second the backlog then never reached zero, and two
simulated scenarios said so. Hence pauses that grow with the batch.

## The limit for files that live in their entry stays at 1 KiB

Arithmetic, not measurement. In `main.toml` 22% of files are within 1 KiB and half within 4 KiB, so that limit would save a third of the stored files.
But its sizes are scaled down. With the real median of 2 MB and mean of 150 MB, log-normal, 0.5% of files are within 1 KiB, 1.8% within 4 KiB
and 5% within 16 KiB. So 4 KiB would spare 1.3% of files their blocks and add 30 bytes to the metadata of the average file, of 200 that
it may have; 16 KiB would add 300. Those bytes would also travel with every move, and sit in the cache beside the names.

Calls that carry many spans [were added later](small-files-in-batches.md).
