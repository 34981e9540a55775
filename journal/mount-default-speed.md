# Three costs of the default mount

The default mount keeps no name, so a `stat` at depth 6 is seven requests from the kernel and one to the cluster. That is the limit while it stays exact. Three costs came on top of it.

| Cost | How we knew | Change |
|---|---|---|
| The caller's groups were read at each name of a path | strace showed `status` read once for each lookup. A check for hidden callers had been put ahead of the trail, which carries the groups | A lookup first resumes its trail, and reads the groups only if there is none |
| A cold open waited for nodes to hear of the open file ([2841](bugs/2841-a-reader-stopped-at-once-loses-a-short-file.md)), and only then fetched its first bytes | Reading the code | Both go at once. A file of up to 64 KiB is fetched whole by its open, so that open waits for no node: no purge can take bytes that are in memory |
| An `fstat` took 114 to 179 µs, where ec2acdd3 took 44 to 77 | [cost-of-the-fixes.md](cost-of-the-fixes.md) | See below |

**The `fstat`.** Since [3105](bugs/3105-a-bound-file-serves-one-use-at-a-time.md) it reads the caller's system call, to tell itself from a `stat` through a bind mount. We had blamed `/proc`. The cost was the hand-over:
a caller's memory can stall, so the read went to a pool of threads and came back through the runtime, which is three wake-ups. Lookups already avoid that by a lookout, which lets the request's own thread read. `fstat` now uses it too.

## Not built

**Returning from an open once its list is in the sockets.** That was proposed while one node held the list. Since [3440](bugs/3440-a-stopped-reader-whose-node-is-dead-loses-its-file.md) a majority must, and a socket to a node that has just died takes the bytes as well as any.
The list would then rest on one node with no word to the client. So an open of a file whose pages the kernel has still waits for one trip within the region.

## Figures

Cluster, mount and load shared 8 cores of a virtual machine whose other 24 were overloaded, with data on tmpfs. Builds are optimised, without LTO. The old one is f1cd14a7. Whole series moved by two times within an hour, so compare only within a row.
The first two changes were measured only together.

| `scripts/compare-mounts --threads 16`, an ordinary user, three runs in turn | Before, calls a second | After | Ratio | The mount's µs for a call |
|---|---|---|---|---|
| main, `--scale 0.2` | 2,074 (1,954-2,885) | 3,252 (2,234-3,284) | 1.57 | 1,246 to 952 |
| main, `--scale 0.4`, an hour later | 3,227 (2,590-4,396) | 4,598 (3,223-4,670) | 1.42 | 769 to 691 |
| loader | 6,185 (5,352-6,236) | 7,066 (6,834-7,131) | 1.14 | 517 to 431 |
| import | 4,230 (3,777-4,484) | 4,910 (4,748-5,373) | 1.16 | 347 to 274 |

**The main job's ranges overlap in both series**, and its CPU fell by only 10 and 24%. So the goal of 1.25 times is met by the medians, and is not shown. The prototype had 1.19.

| `fstat` of a file that is open to read, median µs of three runs in turn | Before | After |
|---|---|---|
| The machine mostly idle | 130, 440, 351 | 33, 162, 23 |
| Its other cores at a load of 100 | 26, 36, 28 | 17, 13, 15 |

A wake-up is far dearer on an idle virtual machine, which is why the old cost varies tenfold.

## Why four streams write no faster than one

On 8 cores the cores are the limit. `scripts/time-mount --only streams`, three runs:

| | MiB/s | Cores: mount + servers |
|---|---|---|
| one stream | 1,033; 1,118; 1,033 | 3.4 + 2.8; 3.3 + 2.7; 3.0 + 2.5 |
| four | 1,224; 1,353; 1,105 | 4.2 + 3.4; 3.8 + 3.0; 3.3 + 2.7 |

One stream is already a pipeline of coding, encryption and sending that keeps 5.5 to 6.2 cores busy, at about 5.7 ms a MiB, and the writers need some too. So 8 cores carry 1,400 MiB/s at most, and twice one stream would need 12.
A short profile of the mount showed TLS, copies and fresh pages at the top, and no lock. **The goal of twice one stream is missed here.**

## Release builds on 32 cores

b0b17178 and ec2acdd3 in turn, on an EPYC whose host took much of the CPU away. That hurts calls which wake many threads most, so the first three rows say little.

| Three runs | ec2acdd3 | b0b17178 | Ratio in each run | Goal |
|---|---|---|---|---|
| The main job, 16 threads, `--scale 0.4`, calls a second | 1,640; 1,169; 1,155 | 3,165; 1,151; 1,515 | 1.93, 0.98, 1.31 | 1.25 |
| with `--cache 1s` | | 9,672; 14,163; 8,849 | 5.9, 12.1, 7.7 | 10 |
| The mount's µs for a call of the default | 3,327; 4,289; 4,042 | 2,049; 3,960; 3,168 | | |
| One stream, MiB/s | 342, 506, 552 | 567, 560, 560 | | |
| Four streams | 473, 862, 839 | 977, 988, 1,117 | 1.72, 1.76, 1.99 of one | 2 |
| Files a second from 100 ms away | 8.9, 8.9, 9.0 | 61.9, 65.7, 64.5 | | 50 |

Four streams kept 11 to 12 cores busy. They stop where `put` does, which points to the client's bytes on their way, and led to [coding a span on four threads](the-byte-path.md#a-long-span-is-coded-on-four-threads). They were not measured again.
The runs of `--cache-all`, and of `ls -l` and a quiet node under `--cache`, gave nothing: the first had set up its files through the read-only mount, and the others met our time limit.
