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

## Tests that were changed

`root_widens_the_read_ahead` expects 248 in place of 4096.
