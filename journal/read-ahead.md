# Reading ahead

## The problem

200 random touches of a mapped file of 100 MB fetched 1,300 MB, polars fetched 17 MB for a column of 2, and four readers of one file got less than one. There were three causes.

1. A run of reads earned 32 times its length, in whole spans.
2. The mount had the kernel read 4 MiB ahead. Linux uses the same window around each fault, so one touch came as four reads of 1 MiB, which looked like a run and earned 80 MiB.
3. Each descriptor followed one run. The kernel fills its cache through whichever descriptor gets there first, so four readers each saw a run with gaps, and dropped what they had fetched at each gap.

## The policy

`client/src/contents/read_ahead.rs` is a pure function of the reads, with a table test. `prefetch.rs` runs it below `Reader`, so the library, Python, the gateway and the mount have the same one.

- **A run's window is twice what it has read, less what it covers, less 1 MiB.** So the bound holds wherever the run stops, and a stride that skips half earns nothing. The 1 MiB is there because the kernel's own read-ahead looks like reading.
- **All of a client's readers of one version share it**, with up to 64 runs. A run is not fetched past the start of another.
- **It lies above the body and the tail.** Before, it started anew in each extent, and a file that was streamed or patched has many.
- **Two bets** make up for the slow start, and are paid for by earlier bytes that were not wasted. A new run is taken to be as long as the file's last two. A file of up to 8 MiB is fetched whole at its first read while such files are being read whole; three lost bets end that.
- Runs share 256 MiB equally, and one that is idle loses its share when memory is short. Before, three idle files could keep all of it.

## The kernel's window

`scripts/bench-bytes --only stream`, in MB/s: 1 GiB, a caller that is not root, no LTO, and cluster and mounts on 8 cores with all data on tmpfs. **One run each, with the machine's other cores at a load of 130.** The warm read, whose code did not change, varied from 1,950 to 3,390. So only factors near two mean much.

| | before (4,096 KiB) | new, 4,096 | new, 256 | new, 128 (two runs) |
|---|---|---|---|---|
| a cold stream | 1,277 | 990 | 1,311 | 1,119; 1,040 |
| in reads of 4 KiB | 888 | 688 | 797 | 639; 556 |
| mapped | 1,168 | 1,036 | 1,022 | 596; 786 |
| four readers, a quarter each | 882 | 1,577 | 1,522 | 1,862; 1,814 |
| four readers, each of all of it | 601 | 4,925 | 3,945 | 2,604; 3,227 |
| scattered reads of 512 KiB | 128 | 159 | 115 | 228; 144 |
| scattered reads of 16 MiB | 315 | 595 | 582 | 688; 496 |

The second column is the policy by itself. MB received, for files of 64 MB:

| | needs | 256 | 128 |
|---|---|---|---|
| 100 rows of a mapping, at 128 KB a fault | 13 | 24.4 | 13.3 |
| 8 threads scan one mapping | 64 | 64.6 | 64.8 |
| 20 reads of 512 KB | 10.5 | 12.0 | 11.5 |
| one column of 32: pyarrow, polars, DuckDB | 2 | 2.2, 2.2, 2.1 | the same |
| `safetensors.load_file` | 64 | 103 | 108 |

**A wrong guess** was that Linux's default of 128 would do, since it does for a server that has all bytes in memory. It cost a stream a fifth, and a mapped one a third. So the window is 248 KiB: a fault stays under twice the default's, with its checksums.
That leaves little room. Hedged reads are not counted in the bound, and at a load of 250 they and the checksums took the disks' reads for 100 touches from 21.8 MB to 29.2.

Not built: threads that page a file in for its reader, which make the mount its own client ([shelved](shelved/mount-bytes.md)); and a wide window whose unwanted reads are failed, since no request says which page is needed.

## Hashing

BLAKE3 was a quarter of a reader's CPU. A page of 4 KiB is four of its chunks, so it used 4 lanes of 16. `blocks/src/page_hashes.rs` gives each lane a page: 500 KB take 89 µs in place of 245 (the best of 300, with AVX-512), and the hashes are the same.
Writers and storage nodes gain as much for each byte. The price is a function that the library does not call stable, so its version is pinned and a test compares the two ways.

## All together

Three runs in turn with the release build of 06cc586, on the same 8 cores, with the others at a load near 30. The new build has no LTO, and has the cheaper lookups too. Times are medians of 250 files at depth 6.

| | 06cc586 | new | ratio of the medians |
|---|---|---|---|
| a cold stream, MB/s | 1,364; 1,223; 1,166 | 1,255; 1,389; 1,372 | 1.12 |
| in reads of 4 KiB | 863; 695; 832 | 748; 801; 753 | **0.91** |
| mapped | 1,139; 961; 1,045 | 1,104; 1,122; 1,016 | 1.06 |
| four readers, a quarter each | 1,350; 1,427; 1,430 | 2,087; 2,200; 2,156 | 1.5 |
| four readers, each of all of it | 713; 680; 747 | 4,749; 4,218; 3,711 | 5.9 |
| scattered reads of 512 KiB | 166; 122; 172 | 207; 233; 145 | 1.2 |
| scattered reads of 16 MiB | 395; 335; 375 | 820; 759; 779 | 2.1 |
| open, read and close of a cold 4 KB, µs | 2,776; 2,271; 2,384 | 2,396; 1,387; 1,374 | **1.7**, for a goal of 2 |
| of 2 MB | 7,024; 6,270; 8,331 | 7,306; 4,688; 5,090 | **1.4**, for a goal of 1.5 |

Of those 5 ms, 1.9 go to the read that fills the kernel's cache from the mount's memory, and about as much to the fetch, whose four blocks are checked on one thread. Checking them side by side was not tried.

## Tests that were changed

`root_widens_the_read_ahead` expects 248 in place of 4096.
