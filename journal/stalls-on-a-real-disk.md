# The crowd's stalls on a real disk

## The problem

A young cluster keeps the wait bounds at 210,000 calls a second on tmpfs. With all 21 nodes on one virtual disk it missed them at 180,000: the slowest 1% of `stat` took 20 to 83 ms, and the load itself ran late.
We expected to find a sync, a flush or an unlink under a lock that reads need. **There were such locks, but they were not the cause.** Most of the tail was the benchmark's, and the rest is waiting for a core.

    scripts/bench-crowd BINARY --rates 180000 --seconds 36 --dir /var/tmp --gauges

The machine had 32 cores and ext4 on a virtio disk with one queue. The build had no LTO, and was from before [the store's own reader](cheap-misses.md). Each row is one run.

## The load shared a core with the disk's interrupts

In every second exactly two of the load's 32 processes were slow. They were the two that were pinned to core 31, which takes all of the disk's interrupts. They make 6% of the calls, and so decided every slowest 1%.

| | The load's lateness, slowest 1% | `stat`: median, slowest 1% | `move` in the primary | Bounds missed |
|---|---|---|---|---|
| Pinned, as it was | 4,256 ms; 46 in another run | 4.0, 4,268; 3.4, 80 | 43, 4,325 | 33; 33 |
| That core given to the servers | 1.9 | 3.9, 40 | 41, 175 | 33 |
| **The load's processes free to move** | 1.6 | 3.3, 23 | 33, 105 | 29 |

The script now pins the load only if the data is in memory. **That mends the measurement, and is no gain.** In the run with 4,256 ms the host also took 0.2 cores.

## The rest is waiting for a core

On the disk a call costs the metadata nodes 50 µs for 40, and the storage nodes 18 for 12. So 180,000 a second leave 2.9 of the servers' 16 cores idle, where 210,000 on tmpfs leave 4.3.
The slow seconds are those with 1.5 idle cores or fewer: the first 15, in which clients still shake hands with storage nodes, and those in which stores compact. The new gauge `ports queued ms` shows it.
In a calm second the read ports' threads together wait 1 to 2 s for a core, and in a slow one 3 to 6 s.

We also traced each time that a thread of one voter and one learner left its core for 8 ms or more, with `perf record -e sched:sched_switch --switch-events -g`, for 30 s:

| | The voter | The learner |
|---|---|---|
| A port's thread was preempted | 29 times, for 368 ms | 22 times, for 279 ms |
| It waited for a lock | once, for 10 ms | never |
| It waited for the disk | never | never |
| A sync of the log, the mark or the store, on another thread | 20 times, for up to 25 ms | 15 times, for up to 23 ms |
| A read of the store waited for fjall's lock | never | 3 times, for up to 36 ms |

The syncs of the logs, the marks and the blocks are all promised. In a smaller run the largest single part of their CPU time was the write to the hypervisor's doorbell.

| Tried from outside, with `sched_setattr` | `stat`, slowest 1%, ms |
|---|---|
| Nothing | 23 |
| A time slice of 300 µs for the ports, so that they preempt others sooner | 23 |
| Flushes and compactions as batch work at nice 10 | 26 |
| Both, with the interrupts on a server's core, which alone gave 40 | 200, with a collapse of 7 s in a large compaction |

None was built. All nodes share the 16 cores, so a priority only chooses who waits, and a read in the primary needs the other threads too.

## Two locks that were held over syncs

**fjall holds the lock on its list of tables while it saves that list,** which takes several syncs after each flush and compaction, and while it removes old tables. Every `get` took that lock.
Reads [now](cheap-misses.md) go straight to the tables and take no such lock, unless their key may have been written since the last flush. Those still go through fjall, though not on a port's thread.
With `--aged --writes 10 --sync-ms 20`, 22 of them waited in 26 s, for up to 109 ms. To end that, the reader would have to hold the memtables too.

**Erasures held a storage disk's lock over their syncs, eight in a row.** No young cluster erases anything, so only `--aged` with slow syncs showed it. That was [6260](bugs/6260-publishes-were-refused-while-blocks-were-erased.md).

## What stands in the way

At 180,000 on this disk, 29 bounds are still missed. That takes either two more cores or cheaper calls. The writes' bounds also need a quicker disk: 21 nodes share its one queue, and the median `move` takes 33 ms of its 50.
