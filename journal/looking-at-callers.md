# One look at the caller for each request

## The problem

A user got a half to two thirds of root's rate, even [with kept threads](mount-memory-readers.md). Each name in a path cost two hand-overs between threads to read the path, and an open of `/proc/N/status` for the groups.
Outside the primary, `/proc/N/syscall` was opened and read up to twice more. A create or a close read `status` once for each rule that wanted the process.

## What was built

- **The thread that serves the kernel reads the path itself, for anybody.** I had taken that for [413](bugs/413-one-user-hangs-the-mount.md) again. But what must not wait is the request, which keeps its directory locked, and not the thread.
  So the thread leaves its request with a lookout while it reads, and a timer sends it on without the thread after 100 to 350 ms. Four of eight threads may read at once. If all four are stalled, the pool reads as before.
  Root and users now go the same way, and a lookup that finds no free reader no longer loses its trail.
- **A request reads the registers and the path once**, whichever rules want them, and `status` once. A call's later lookups take the groups from its trail.
- **The files in `/proc` stay open**, up to 256 and for 250 ms.
- The rare branches of a lookup are boxed, so that each request copies a smaller future.

These were built and timed together, so there is no figure for each by itself.

## Figures

**They are rough.** Cluster, mount and load had 8 cores to themselves, but the machine's other 24 were at a load of 100 to 300, and the same run varied threefold within half an hour. Compare only within a row.
06cc586 is a release build, and the new code has no LTO and predates the cheaper reads of the library. Each is the median and range of three alternating runs, in calls a second. Paths have six names and files 4 KiB.
The first rows are loops in Python, of half a second in the primary and two seconds elsewhere. The mixes are `scripts/compare-mounts --jobs main,import --threads 32 --scale 0.04 --seconds 1.5`, with no wrong answer.

| A user, in the primary | 06cc586 | kept threads | now | gain | goal |
|---|---|---|---|---|---|
| `stat` | 333 (316-440) | 417 (381-453) | 953 (841-1,073) | 2.9 | 2.5 |
| 4 processes | 1,398 (1,152-1,605) | 1,699 (1,633-2,129) | 2,894 (2,552-3,479) | 2.1 | **5, missed** |
| 32 processes | 724 (575-929) | 6,597 (6,585-7,165) | 9,597 (8,903-12,507) | 13 | |
| open, read, close | 266 (187-415) | 321 (287-348) | 395 (354-458) | 1.5 | **2, missed** |
| publish and move | 77 (67-97) | 92 (69-108) | 124 (96-130) | 1.6 | **2, missed** |
| main job, 32 threads | 459 (406-590) | | 4,024 (3,166-5,006) | 8.8 | **15, missed** |
| import, 32 threads | 827 (762-943) | | 7,863 (7,697-8,445) | 9.5 | **15, missed** |

| | 06cc586 | now |
|---|---|---|
| A user, 100 ms away: `stat` | 452 (384-531) | 1,436 (1,093-1,515) |
| 32 processes | 868 (719-933) | 14,456 (11,441-16,216) |
| Root: `stat` | 1,083 (1,069-1,088) | 1,013 (874-1,183) |
| 32 processes | 13,808 (12,658-14,887) | 12,619 (10,073-12,916) |
| main job, 32 threads | 4,457 (3,827-5,320) | 4,387 (4,143-4,410) |
| import, 32 threads | 8,257 (7,884-9,177) | 10,331 (9,739-13,784) |
| A user who may not be traced: `stat` | 356 (265-411) | 325 (290-351) |
| 32 processes | 6,557 (4,638-6,570) | 5,036 (3,935-5,889) |
| open, read, close | 253 (194-312) | 199 (142-238) |

So a user now gets about what root does, and root has gained little. Untraced callers still pay a request for each name. Their medians are 9 to 23% lower, with ranges that overlap; I have not separated that from the build.

**The roofline.** A FUSE server in C that does nothing, on the same cores, in `stat` calls a second. The library's request comes on top.

| | 1 process | 4 | 32 |
|---|---|---|---|
| four threads that sleep | 2,215 (1,812-2,594) | 9,948 (8,588-11,634) | 42,883 (38,864-54,575) |
| one that spins | 10,402 (6,527-11,567) | 23,025 (20,638-24,781) | 15,877 (15,208-16,209) |

With 32 processes, 71% of the mount's CPU is now in the kernel, and 41% in waking and switching threads. Reading `/proc` is 15%, and the caller's memory 5%.

## What was tried and not kept

The commit "Try ways to wake fewer threads for a request, chosen by TRIAL" has them all. These are medians of three, in one dev build. Runs of one setting differed by up to a half, and a second series was too noisy to use.

| | `stat` | 4 | 32 | read |
|---|---|---|---|---|
| as it is | 1,000 | 3,577 | 11,494 | 481 |
| four threads instead of eight | 933 | 3,077 | 10,804 | 444 |
| a lone caller has one thread, and the others rest away from the device | 1,053 | 3,050 | 10,756 | 459 |
| a task is spawned only when its answer has come | 900 | 3,826 | 10,203 | 450 |
| threads rest unless requests queue | 1,024 | 2,605 | 6,987 | 613 |
| that, and lingering for 180 µs | 1,169 | 2,584 | 6,984 | 571 |
| that, and the path is read only at the first name | 1,305 | 2,663 | 6,130 | 482 |
| that, and the kernel keeps a file's attributes for 4 ms | 1,138 | 2,873 | 7,748 | 600 |

I expected most from resting, since the kernel wakes a sleeping thread for each request even while another lingers, and the toy is five times as fast with one that spins. It gained a lone caller little, and cost 32 callers two fifths.

**The path is still read at each name.** To read it once gained a lone `stat` about a quarter, and is not safe. A rename that ends in `EXDEV` leaves a step over, and the next call from the same line of a program has the same registers. Only the path tells them apart.
**Kept attributes** are not safe as they stand either, by my recollection of the kernel: it drops a lookup's attributes if an older lookup's landed meanwhile, so a `stat` could miss a `chmod`.
