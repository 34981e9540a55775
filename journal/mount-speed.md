# The speed of a mount

`scripts/bench-mount` ran on 16 cores of a virtual machine, with the servers on the same cores and their data on one virtual disk, which others
were using too. Tidewater had one region, with 3 voters and 8 storage nodes, and an optimised build without LTO. CephFS 16.2 had 3 OSDs, 3 copies, one MDS and
`ceph-fuse`, which was mounted anew before each cold read. The two took turns three times: median (range), in calls a second. "Before" is one earlier run,
and the servers too have changed since.

| | before | Tidewater | CephFS | ratio |
|---|---|---|---|---|
| publish 4 KiB, 1 process | 136 | 234 (222–323) | 134 (133–134) | 1.7 |
| 16 processes | 919 | 2,425 (2,202–2,474) | 890 (829–899) | 2.7 |
| publish 2 MB, 1 | 60 | 70 (64–75) | 48 (47–50) | 1.5 |
| 16 | 348 | 348 (338–363) | 164 (151–169) | 2.1 |
| cold read 4 KiB, 1 | 166 | 584 (571–760) | 289 (276–300) | 2.0 |
| 16 | 2,915 | 8,555 (8,010–8,867) | 925 (832–969) | 9.2 |
| cold read 2 MB, 1 | 83 | 102 (96–118) | 82 (72–87) | 1.2 |
| 16 | 865 | 1,021 (1,004–1,039) | 199 (194–217) | 5.1 |
| move 4 KiB, 1 | 96 | 289 (249–330) | 409 (366–437) | 0.7 |
| 16 | 190 | 370 (351–370) | 892 (836–932) | 0.4 |
| the same with an `fsync` of the directory, 1 | 90 | 300 (260–311) | 158 (155–160) | 1.9 |
| 16 | 214 | 382 (352–406) | 502 (482–557) | 0.8 |
| move 2 MB, 1 | 80 | 245 (236–250) | 396 (376–422) | 0.6 |
| 16 | 268 | 365 (340–410) | 797 (735–912) | 0.5 |
| `stat`, 1 | 235 | 1,132 (972–1,485) | 1,255 (915–1,285) | 0.9 |
| 16 | 3,856 | 14,967 (13,110–15,093) | 2,804 (2,657–3,002) | 5.3 |
| one stream, MB/s | 1,217 | 1,095 (1,074–1,409) | 497 (497–609) | 2.2 |
| with `O_DIRECT`, MB/s | | 1,823 (1,620–1,865) | 120 (106–133) | 15 |
| `ls -l` of 1,000 files, seconds | 6.6 | 1.8 (1.5–1.8) | 1.7, in one run | |

We were told that CephFS's close is not durable without an `fsync`, and that it answers `stat` from a coherent cache. We take it that its plain moves are
not durable either, since an `fsync` adds 3.5 ms to them. Tidewater's are.

## What helped

* **One request for a system call**, not one for each component: [the scout](mount-paths.md).
* **No hand-off.** Each request went from the thread that read it to a task. Now it is polled once where it is, and most end there. A round trip through
  the kernel fell from 124 µs to 67. That took writing to the FUSE library's plain interface.
* **Lingering.** What was left was two wake-ups of idle cores. One thread now polls for 60 µs after an answer: 74 µs became 29, and a `stat` at depth 6 went
  from 995 and 1,288 µs to 781 and 866. 120 µs gained no more. The price is up to a core while a program makes call after call.
* **Small drafts stay in memory.** Not measured alone. Writing 2 MB takes 0.8 ms, and closing it 6.

## What did not

* 1, 2, 4 or 8 threads: within the noise for one caller.
* Reads of 256 or 512 KiB, so that fetching overlaps with the kernel's work: 2.9 to 3.2 ms for 2 MB at every size.
* We expected the fetch in `open` to double a small file's cost. It only moves it: the `read` of 4 KiB that follows takes 0.1 ms.
* We left the looks into `/proc` at a close as they are. They did not show among the top of the profile.

## What is in the way

**Moves.** Linux holds one lock for each mount through every move between directories. So a mount makes one at a time, each as long as its commits to disk, 2.7 ms here.
Only answering before the move is durable would be quicker. More moves take more mounts, or the library.

**One stream.** We guessed at the client's read-ahead, but the reading program's own thread is busy all the time. Of its 930 ms for a GiB, 200 went to the
copy, 130 to checking the bytes, and most of the rest to the kernel putting 4 KiB pages into its cache. `O_DIRECT` avoids that. To force it on large
files would lose the cache between opens, and cost a request for each small read. The mount's threads could fill the cache instead, but they would wait on
pages that the reader has locked, and a mount that was killed then would hang its callers. We built neither.

**One process with 2 MB files.** By the median call we are about twice as quick as CephFS (5.7 to 6.5 ms against 11.3 to 13.8 for a read), but in some runs one call
in ten takes 15 to 45 ms. We suspected the allocator's huge pages; it happened without them too. Nor does it seem to be the virtual machine's first touch of fresh memory:
of 4,500 writes of 2 MiB to fresh pages, none took over 3.4 ms. It is still unexplained.

**`ls -l`** makes two calls for each file, and each must ask the cluster. Readdirplus would not spare them, while the kernel may keep no name.
