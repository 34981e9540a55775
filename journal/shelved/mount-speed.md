# Speeding up the mount without a cache

**Verdict.** Dropped. The mount without a cache did 0.81 to 1.21 times what it had done before.

What follows describes commit `c15dc10`, not today's code.

## Counting, a second time

The aim was 1.5 times the work of `62114e1` without a cache. We counted first, from the FUSE library's log and the mount's metrics. At depth 6, now:

| | requests from the kernel that the caller waits for | to the metadata nodes |
|---|---|---|
| `stat`, present or absent | 6 lookups | 1 |
| `stat` of a directory (depth 5) | 5, and its attributes | 2 |
| `open`, `fstat`, read and close, of a cached file | 6, and the open | 1 |
| listing, by `opendir` (depth 5) | 5, the open, its attributes, 2 pages | 3 |
| create, write and close | 6, and one for each call | 1 read and 1 write; 2 writes with `O_EXCL` |
| `chmod`, `utimes`, `unlink`, `mkdir` | 6, and the change | 1 read and 1 write |
| `rename` | 12, and the change | 2 reads at once, and 1 write |
| a file of `rsync -a` | 11 lookups and 8 others | 17, of which 5 are writes |

Two things carried nothing. **A file's attributes** were asked for after every lookup, and answered from memory. The kernel now keeps them for the half second for which the mount
trusted them anyway. That is still linearizable, because every call by path renews them with its lookup, and the mount takes them back whenever they change. And **a request that had to wait**
woke a thread of the runtime at once, to no purpose. It now becomes a task when its answer comes. A read-only close already sent no flush, and nobody waits for a release.

**That gained next to nothing, and nor did fewer wake-ups.** On a quiet virtual machine of 32 cores, in one run of 2 s each, `stat`s a second in a walk of a tree, and the mount's processor time for each:

| | 1 thread | 32 threads |
|---|---|---|
| `62114e1` | 1,032; 528 µs | 14,900; 335 µs |
| attributes kept, 4 threads | 1,061; 434 | 15,000; 335 |
| and no early task, 16 threads | 1,040; 413 | 16,400; 518 |
| and only as many in the kernel as keep up (`45290e8`) | 1,068; 370 | 15,400; 394 |
| and polling for 300 µs while the cluster is asked | 1,043; 791 | 15,400; 384 |

The kernel wakes a waiting thread for each request even if another is polling, so `45290e8` rests the spare ones elsewhere. It saved a tenth of the processor time with one caller. But beside builds, at a load
average of 200, it did 0.83 to 0.91 times as much as before (medians of three, 1 to 16 callers, with other changes in between), and we removed it. Compute nodes are busy.

On that busy machine one caller was twice as *fast* as on the quiet one, since no core had to be woken. So most of a call is the waking of idle cores: the caller's six times, and those on the way to the cluster and back.
What is left is to ask less often. The scout knows the whole path at the first lookup, so the kernel could keep the deeper names, and the mount correct them before it answers. That must first deal with working
directories, callers that it cannot read, and permissions. We did not build it.

**So the aim was missed.** With 8 threads and datagrams for reads (`853490f`), on the quiet machine, as a ratio to `62114e1` (`scripts/compare-mounts --scale 0.3`, one run of 2 s each):

| | main job | `import` | `loader` | `walk` | `build` | `poll` |
|---|---|---|---|---|---|---|
| 1 thread | 1.06 | 0.91 | 1.08 | 0.91 | 0.81 | 0.89 |
| 32 threads | 1.07 | 1.21 | 1.13 | 1.11 | 1.00 | 1.03 |

With one thread the mount mostly takes less processor time for a call than it did, and the servers 11 to 47% more. One process publishes 0.80 times as many files of 4 KiB, and 0.75 times as many of 2 MB (two runs each).
`rsync -a` is at 0.89, and on the busy machine at half of CephFS, whose close is not durable.
