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
