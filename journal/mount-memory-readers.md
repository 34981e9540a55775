# A user's paths are read by threads that are kept

The pool is now only the fallback: see [looking-at-callers.md](looking-at-callers.md).

**The problem.** The mount reads a caller's path from its memory at each name, to see that it is still the same call. A user can make that read wait for ever, so the fix of
[413](bugs/413-one-user-hangs-the-mount.md) did each read on a new thread. Nobody measured that, since the benchmarks ran as root. Fifty `stat` calls at depth 6 made 300 `clone3`.

**The choice.** `ReaderPool` keeps its idle threads on a stack. A read takes the top one or starts a new one, so it never waits behind a stalled read. The limit of 256 and the time limits are as before, and so is what is read and when.
The same fifty calls now make 1 `clone3`, and root's none, as before. The price is that threads do not end: a burst can leave up to 256 idle in each of the two pools.

## Figures

**The machine was very busy**: a load average of 700 to 830 on 32 cores, and dev builds. That makes starting a thread dearer, so the gains are larger than an idle machine would show. Trust the counts.
Old and new ran alternately, three times. Each figure is calls a second: the median, and the range.

`scripts/compare-mounts --jobs walk,import --scale 0.05 --seconds 2 --warm-up 0.5`, with no wrong answer:

| | user, before | user, after | root, before | root, after |
|---|---|---|---|---|
| walk, 1 thread | 49 (47-52) | 498 (362-798) | 626 (196-656) | 808 (510-825) |
| walk, 32 | 246 (188-301) | 1,782 (1,740-2,402) | 2,204 (2,128-2,320) | 2,018 (1,690-3,642) |
| import, 1 | 47 (36-50) | 271 (41-310) | 36 (26-744) | 88 (14-104) |
| import, 32 | 136 (132-138) | 1,178 (1,120-1,906) | 1,174 (1,080-1,284) | 1,162 (536-2,607) |

Root's code did not change, so its columns show the noise. Its import with one thread says nothing else.

A loop of `stat` at depth 6 for 1.5 s, with the median of the mount's CPU time for each call:

| | 1 process | 8 processes |
|---|---|---|
| user, a thread for each read | 35 (27-49), 5,280 µs | 318 (293-323), 3,210 µs |
| **user, the pool** | 357 (349-387), 980 µs | 1,075 (1,061-1,581), 740 µs |
| user, the pool and a spin | 429 (179-472), 850 µs | 665 (628-788), 950 µs |
| root, before | 486 (357-560), 620 µs | 2,324 (1,896-2,328), 520 µs |
| root, after | 522 (399-860), 580 µs | 2,211 (2,151-2,533), 520 µs |

Root's rate is the limit for this change. In this loop a user gets a half to two thirds of it. I put the rest down to the two hand-overs between threads that each name still costs.

## What lost

- **Spinning for 60 µs for the reader's answer**, to save the second hand-over. I expected a gain. It is within the noise for one process, and loses 38% for eight. An idle machine may differ.
  The code is in the commit "Keep the threads that read users' memory, with a trial of spinning for their answers".

These were weighed and not built, so they have no figures:

- **Reading the path once for each call**, and comparing only registers at later names. That would save five of six hand-overs. But a program that reuses its buffer makes its next call with the same registers,
  so what a walk that was cut short left over could answer a call with another path. It needs another way to tell two calls apart.
- **Tokio's pool for blocking work.** Stalled reads would take threads that other work needs, and a runtime waits for them when it shuts down.
- **A few threads behind one queue.** A few stalled reads would stop everybody's.
- **Reading in place, as for root.** That is 413 again. `process_vm_readv` has no flag that forbids it to wait.

**Tests.** `a_users_calls_start_no_thread_each` counts the mount's new threads during 300 calls. `a_stalled_read_holds_up_no_other_and_its_thread_is_used_again` tests the pool.
