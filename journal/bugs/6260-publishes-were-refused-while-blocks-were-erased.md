# 6260: publishes were refused while blocks were erased from disks with slow syncs

**Found by** the search for [stalls on a real disk](../stalls-on-a-real-disk.md). b8b6e82a has it too.

**Shows.** Four storage disks whose syncs take 20 ms store 500 small files a second, with waits of about 150 ms. Once removed files are purged and their blocks erased,
publishes take seconds, and most are refused with "too few storage nodes can take the file's blocks". No node is down, and it does not end while the load lasts.

    scripts/bench-crowd BINARY --regions 1 --clients 2000 --rates 10000 --writes 10 \
        --aged --scale 0.02 --retention 5 --sync-ms 20 --seconds 30 --timeout 5s

**Cause.** A disk runs up to eight erasures at once. Each locks its blocks, and then queues for the lock on the packed segments, which it holds over one sync for each segment that it changes.
All users' writes go through one thread, which queued for that lock behind all eight, after it had waited for any erasure that shared one of its blocks' locks.
A trace of one node showed waits of up to 370 ms for the one and 216 ms for the other, for each batch. So the disk took fewer writes than came.

**Fix.** Erasures take turns at a lock of their own, before any that writers need. A batch of writes then waits for one erasure of at most 64 blocks.

| One run each, without the preloaded tree | Publishes served, a second | Refused | Slowest 1% of `publish` |
|---|---|---|---|
| b8b6e82a, for 24 s | 369 | 3,235 | 3,732 ms |
| Before the fix, for 22 s with a timeout of 2 s | 390 | 2,449 | 512 ms, of those that were served |
| With it, for 30 s | 500 | 0 | 363 ms |

**Cost.** Erasures of blocks that have files of their own no longer overlap on one disk, nor do the reads that copy blocks for `keep_erased`. Those of packed blocks never did. How fast a disk erases was not measured.

**Left.** One erasure whose 64 blocks lie in as many segments still holds writers up for 64 syncs. Each erasure also syncs the directory of every volume that it names, even if all its blocks were packed: 83 syncs a second in that trace.

**Test.** `a_write_does_not_wait_for_all_the_erasures_that_came_before_it`, in `crates/blocks/tests/failing_devices.rs`. Without the fix the write waits for 24 syncs.
