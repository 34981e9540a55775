# The byte path: one pass over tiles

## The problem

A study put a GB at 4.5 CPU-seconds to write and 1.6 to read, where TCP with AES-GCM alone takes 0.7. A writer made five passes over each span, a storage node four, of which two computed the same CRCs, and a reader three.
A block of 4 MiB does not fit a core's cache, so each pass waited for memory. The aims were 0.6 of the time for a write, and 0.7 for a read.

**The limit** is what no design with these checks can leave out: the kernel's copies and pages, AES-GCM, and BLAKE3 at each end. In the profile of `bench op write` those are 2.5 of the 5.2 CPU-seconds that a GB took there, or 0.48.
For a read they are 1.1 of 1.9, or 0.59. So each aim needed three quarters of all else to go, the fingerprints, the parity and the benchmark's own work included.

## What was built

The stored bytes, the digests and the checks are the same, and the pinned samples did not change.

- **A tile of 64 KiB gets its CRCs and hashes together** (`blocks/src/scan.rs`). A writer computes the tile's parity in the same step, and a storage node its fingerprint. The writer's fingerprints stay a second pass, since their function is drawn from the hashes.
- **A span's CRC is folded from those of its pages**, with four lookups in a table for each. That ends a pass for the writer and for the reader. The writer's CRC of the bytes as they were handed in stays: it is what notices damage in its memory.
- **One kernel for AVX-512 with GFNI** (`gfni.rs`) does both parity and fingerprints, and is chosen at run time. It loads each input once, where the library's loads it for every four products. Tests compare it with plain arithmetic at twelve lengths.
- A fingerprint's rounds follow each other tile by tile, and parity goes into buffers that are used again.
- [TLS records are opened in place](tls-records.md).

The study's prototype timed the passes alone, over blocks of 4 MiB: 1.02 to 0.53 CPU-seconds a GB for the writer, 0.74 to 0.47 for 14 nodes, and 0.43 to 0.28 for the reader.

## Measured

`bench op write` and `read` move files of 2 MB at 10+4, on 16 storage nodes and tmpfs. These are runs of 3 s in turn, on 8 cores of a Xeon whose other cores were busy, of builds without LTO.
"Before" is f1cd14a7, which is later than ec2acdd3. The first pair had a profiler attached, and the last read ran out of time.

| CPU-seconds a GB, of client and storage nodes | Before | After | In each pair |
|---|---|---|---|
| write | 5.21, 5.28, 5.50, 5.48 | 4.37, 4.62, 4.37, 4.57 | 0.84, 0.88, 0.79, 0.83 |
| read | 1.94, 1.96, 2.15, 2.02 | 1.70, 1.86, 1.75 | 0.88, 0.95, 0.81 |

The fused passes and the records were not timed apart. No release build was compared, and nor were `put`, `get`, Python, S3 and the mount.

**Both aims are missed.**

## What stands in the way

Shares of `perf` samples in the first run after:

| % | Writer | Its nodes | Reader | Its nodes |
|---|---|---|---|---|
| The kernel: sockets and files | 19 | 35 | 16 | 55 |
| BLAKE3 | 19 | 17 | 26 | |
| AES-GCM | 13 | 9 | 16 | 23 |
| Copies | 16 | 7 | 9 | 5 |
| Parity and fingerprints | 12 | 8 | 1 | |
| CRCs | 6 | 3 | 7 | |
| All else, of which no function but the benchmark's comparison has 1% | 15 | 21 | 25 | 17 |

- **The wrong guess** was that the prototype's gain would carry over. The benchmark's blocks are 200 KB and did fit the cache, so fusing saves them only the repeated work, and each block's call is a fifth of the cost.
- What is left of the CRCs is mostly the wait for memory, which the first pass pays, whichever that is.
- The writer's copies are the one into TLS records, and the benchmark's making of its file.

Not built: a cipher with AVX-512, which needs aws-lc; BLAKE3 of our own, whose 16 lanes would not all fall into one set of the first cache; and kTLS with `sendfile`, which is the only way to the reader's nodes' 55%.

## Release builds, and each way of moving a file

`scripts/bench-ways` on 32 cores of an EPYC, in turn with ec2acdd3. The new build is b0b17178, from before the two changes below. **The host took much of the CPU away:** in each of its runs of 310 s the cores waited 840 to 900 s for the host.
The old build's first run hit the time limit and gave no line. The CPU time is the whole machine's, the idle cluster's included.

| | ec2acdd3: MB/s | CPU-seconds a GB | b0b17178: MB/s | CPU-seconds a GB |
|---|---|---|---|---|
| `bench op write` | 976, 848 | 13.6, 14.7 | 1,023; 1,079; 1,603 | 13.1, 12.7, 10.7 |
| `bench op read` | 3,204; 2,841 | 3.75, 3.87 | 3,542; 3,539; 3,467 | 3.37, 3.39, 3.23 |
| `put`, 2 MB | 42, 42 | 66, 65 | 42, 45, 47 | 65, 62, 60 |
| `get`, 2 MB | 49, 55 | 51, 48 | 46, 45, 52 | 53, 56, 46 |
| `put`, 2 GB | 807, 936 | 10.3, 9.5 | 1,036; 1,076; 1,117 | 7.8, 7.6, 7.1 |
| `get`, 2 GB | 1,211; 1,261 | 4.5, 4.3 | 1,210; 1,204; 1,280 | 3.9, 3.8, 3.6 |
| Python, writing 2 MB | | | 163, 144, 166 | 18, 18, 17 |
| reading 2 MB | | | 327, 307, 309 | 8.0, 8.2, 7.2 |
| writing 2 GB | | | 982, 979, 975 | 7.8, 7.9, 8.0 |
| reading 2 GB | | | 1,197; 1,185; 1,240 | 4.2, 4.2, 4.5 |
| S3, writing 2 MB | 92, 93 | 48, 47 | 88, 90, 87 | 50, 50, 53 |
| reading 2 MB | 258, 246 | 8.3, 9.0 | 262, 250, 252 | 8.8, 9.1, 8.2 |
| writing 2 GB | 448, 436 | 12.7, 13.8 | 451, 466, 460 | 10.8, 11.1, 10.6 |
| reading 2 GB | 845, 822 | 5.5, 5.6 | 797, 801, 929 | 5.0, 5.1, 4.6 |
| A mount, writing 2 MB | 120, 119 | 45, 45 | 125, 124, 119 | 43, 41, 40 |
| reading 2 MB | 221, 199 | 10.0, 11.2 | 199, 202, 180 | 10.5, 10.7, 11.9 |
| writing 2 GB | 627, 637 | 11.6, 11.5 | 676, 689, 603 | 9.3, 9.1, 9.8 |
| reading 2 GB | 703, 662 | 6.0, 6.1 | 651, 720, 734 | 6.3, 5.5, 5.3 |

By the medians a write takes **0.90** of the CPU time and a read **0.88**, so both aims stay missed.

A new profile of the read, on the Xeon, has BLAKE3 at 12%, AES-GCM at 15, the kernel at 32, our copies at 7 and CRCs at 3. A cipher twice as fast, no CRC and half of the copies would together save about 14%, where the aim needs 20.
So none was built. Under the main job the storage nodes' profile is flat: only copies and the waking of threads have over 2%.

### The worst gap: a command for one small file

`put` and `get` of 2 MB have a third to a seventh of Python's rate. Each starts a process and makes up to 14 handshakes, and it started a thread for each core. Two runs on 8 cores of the Xeon, with the threads set by hand:

| Threads | `put` of 2 MB, ms | `get` | `stat` | `put` of 512 MiB |
|---|---|---|---|---|
| 32 | 29, 28 | 27, 25 | 14, 14 | 442, 405 |
| **8** | 25, 23 | 22, 22 | 10, 10 | 416, 420 |
| 4 | 23, 22 | 21, 21 | 11, 11 | 400, 408 |
| 32, without huge pages | 27, 25 | 24, 22 | 13, 12 | 495, 458 |

A command now starts eight at most, but for `import`, `s3` and `bench`. Four would be a little better here, but `put -r` codes its small files on those threads. Most of the gap remains.
The table that joins CRCs also took each process about 1 ms to make, by a profile, and now needs 32 slow shifts in place of 1,024. That was not timed by itself.

### A long span is coded on four threads

On 32 cores `put` and [four streams on a mount](mount-default-speed.md) both stopped near 1,100 MB/s, with about 20 cores idle. A client has 128 MiB on their way, so we take the limit to be a span's time, which would then be 120 ms. One core coded all of it.
A larger allowance would cost every client memory. So a span of 8 MiB or more is coded by up to four threads, in stripes (`blocks/src/side_by_side.rs`). Four runs in turn on 8 cores of the Xeon, without LTO:

| | Before | After |
|---|---|---|
| `put` of 40 MiB, which is one span, ms | 103, 94, 87, 90 | 79, 77, 71, 77 |
| `put` of 1 GiB, ms | 1,328; 875; 795; 773 | 880, 810, 785, 782 |
| The client's CPU-seconds for that | 2.07, 1.94, 1.95, 1.86 | 1.99, 1.97, 2.04, 1.99 |

One span takes 17% less time, for about 2% more CPU. **A long file gained nothing on 8 cores, and 32 were not tried.**
