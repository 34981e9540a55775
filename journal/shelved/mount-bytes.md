# Bytes through a mount

**Verdict.** The read-ahead is to be rebuilt. The pager is dropped: it makes the mount a client of itself, which has caused hangs.

What follows describes commit `c15dc10`, not today's code.

## The problem

One process read a cold stream at a third of the library's rate, and wrote one at a quarter. In a profile of a read of 1 GiB, 470 of the reader's 750 ms were the kernel adding 4 KiB pages to its cache.
By reading, a file of 2 MB was fetched one and a half times, and only once the first MiB of its pages had been added. A stream was written to the spool and read back from it while its writer waited.

## Reading: the options

| | For | Against |
|---|---|---|
| Direct I/O for cold files | 595 MB/s for files of 2 MB, against 476 | A stream gets 1,076 against 1,474, and 66 against 1,208 in reads of 4 KiB. Nothing is warm afterwards. A shared mapping needs a flag that would let drafts be mapped for writing too |
| The mount stores pages (`NOTIFY_STORE`) | needs no descriptor | It waits for pages that the reader has locked, with `/dev/fuse` open. A mount that is killed then hangs its callers. Not built |
| **The mount's threads call `fadvise` on the reader's file** | the page cache, mappings and `exec` stay as they are | They need `/proc`, and tables of descriptors of their own |

Direct I/O was measured by having the reader pass `O_DIRECT`, which is still there for a program that wants it. We were told that it reads a cold 2 MiB file three times as fast. With a cluster behind it, it is 1.25 times.

The separate tables matter. Without them, 1 of 6 kills of the mount that were aimed at such a thread left its readers hanging. With them none did, and a test repeats that.

A small file is fetched whole when its first read is a large one, and already at its open if the last small file was read to its end. So the fetch and the adding of pages overlap, and programs that only open files cause one wasted fetch.

## Measured

`scripts/bench-bytes` on a quiet virtual machine with 32 cores and no GFNI, with all data on tmpfs and thin LTO. The two took turns three times: median MB/s (range). The reader is Python, and compares every byte.
"Off" is the new code without the pager and without the fetch at the open.

| | `62114e1` | new | ratio | off |
|---|---|---|---|---|
| cold stream | 907 (684–932) | 1,474 (1,458–1,618) | **1.63** | 1,144 |
| in reads of 4 KiB | 688 (636–719) | 1,208 (1,148–1,245) | 1.76 | 1,022 |
| mapped | 1,019 (775–1,251) | 2,154 (2,073–2,212) | 2.11 | 1,880 |
| warm stream | 1,831 | 1,839 | 1.00 | |
| cold files of 2 MB, 1 process | 344 (338–384) | 476 (448–487) | **1.38** | 374 |
| 16 processes | 2,323 (2,118–2,555) | 3,268 (3,095–3,296) | 1.41 | 2,928 |
| 16 cold streams | 3,774 (3,633–4,025) | 4,043 (3,636–4,143) | 1.07 | |
| the same by 16 runs of `cat` | 5,762 | 6,185 | the mount has **0.65** of it | |
| writing a stream | 420 (312–462) | 633 (632–744) | 1.51 | |
| the same by `put` | 1,555 | 1,441 | the mount has **0.44** of it | |
| a stream that fills `--cache-dir`; that comes from it | | 1,008; 1,723 | | |
| publishing 2 MB, 1 process | 249 (247–279) | 175 (172–185) | **0.70** | |
| `scripts/bench write` | 3,355 (3,293–3,513) | 2,367 (1,412–2,512) | **0.71** | |

**Every figure in bold misses its aim**: twice the old rate for cold reads, 0.8 and 0.5 of the library's, and the old rate for writes.

- *A cold stream* now has 80% of a warm one's rate, and twice the old rate would be all of it. What is left is the reader's own copying and comparing.
- *A cold file of 2 MB* takes 4.0 ms, and a warm one 1.4. Its pages are still added by its reader, since there is no descriptor to reach them by until the open has returned.
- *Sixteen streams* share a mount's 4 threads for the kernel and 8 for the network, where `cat` has the whole machine and no page cache to fill. We did not try more threads.
  For files of 2 MB, one run on a busy machine gave 16 processes 1,453 MB/s, and 16 clients of the library 3,494.
- *A written stream* waits for the spool. In a profile on another machine, the one thread that writes it took 0.6 ms for each MiB, mostly for fresh pages.

## Writing: what did not win back the cross-checksum

- Constant tables for the fingerprint, which took 8 µs a round to build without GFNI, and its rows in groups of four (21 µs for 200 KB with GFNI, from 25). Both stay, but neither shows in the rates above.
  BLAKE3 takes 34 µs for the same block, at the writer and again at the node, and there is no less of either to be had without weakening the check.
- Hashing a client's only span on four threads, `2517ec8`. The new column was measured with it. On the quiet machine a publish gave 175 MB/s with it and 179 without, and on a busy one took 16 ms with it and 8 to 11 without. It was removed.

With 16 processes in *one* directory, publishing fell from 1,094 MB/s to 621. By reasoning that is the claim of `O_EXCL`, which is made while the kernel holds the directory's lock.
The script has since given each process a directory of its own.
