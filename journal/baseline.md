# The baseline

The tag `baseline` is commit `aa8b29a68f2594c5dc3d8438afc9eccb3c77ff6b`, the first version that does the main job. Later
versions are measured against it, by running it again beside them: these figures do not carry over to another machine.

## How it was measured

A virtual machine that ran nothing else, on a shared host: 32 cores of an AMD EPYC (family 25, model 1), 125 GiB, Linux 6.18,
Rust 1.95.0. Data was on tmpfs, **which makes fsync free**; a real disk has not been measured.

    scripts/bench BINARY ops
    scripts/bench BINARY main --seconds 5 --warm-up 4 --rates 20000,30000,40000
    scripts/bench BINARY bulk --seconds 5
    scripts/bench BINARY visibility

Runs A are of the tag. Runs B are of the commit that added the script, with the same code in the binary, so the difference
is noise. They took turns, A1 first. No run had a wrong answer or an error. Busy cores are of the servers' 16 and the load's 12.

| Per second | A1 | A2 | A3 | **median of A** | B1 | B2 | B3 | busy cores |
|---|---|---|---|---|---|---|---|---|
| `lookup` | 439,287 | 460,185 | 433,110 | **439,000** | 405,618 | 409,305 | 473,390 | 12 + 2.9 |
| `lookup-hot` | 433,819 | 457,392 | 452,155 | **452,000** | 422,494 | 428,616 | 456,891 | 7 to 10 + 2.1 |
| `create` | 45,904 | 46,900 | 47,579 | **46,900** | 44,520 | 48,828 | 49,263 | 10 + 1.9 |
| `move` | 11,306 | 12,073 | 11,684 | **11,700** | 11,558 | 12,706 | 11,835 | 7.9 + 0.2 |
| `move-hot` | 10,913 | 11,634 | 10,700 | **10,900** | 11,125 | 12,069 | 12,005 | 7.0 + 0.2 |
| `mkdir` | 10,530 | 10,790 | 9,680 | **10,500** | 10,283 | 11,043 | 10,222 | 7.7 + 0.2 |
| `write`, MB | 1,524 | 3,462 | 3,438 | **3,440** | 3,330 | 3,536 | 3,242 | 15 + 6.3 |
| `read`, MB | 6,350 | 6,160 | 6,218 | **6,220** | 5,658 | 6,456 | 5,875 | 13 + 7.3 |
| `main.toml`, closed loop | 144,478 | 173,575 | 158,277 | **158,000** | 182,775 | 179,769 | 156,058 | 15 + 2.7 |
| `bulk.toml`, MB read | 3,607 | 5,035 | 5,237 | **5,040** | | | | 15 + 6 to 8 |
| `bulk.toml`, calls | 721 | 887 | 996 | **887** | | | | |

So a difference under 15% means little, or under 25% for `main.toml`. A1's `write` and `bulk.toml` were the first on that
machine to touch so much memory, which may be why they were slow; that was not checked. `main.toml` took 1.11 to 1.12 requests
an operation. Its runs are short and begin soon after the tree is made, so caches are not fully warm.

**Inside the wait bounds `main.toml` does about 40,000 a second.** The first bound to go is the 10 ms of `stat` and `open` in
the primary. This is the slowest 1% of `stat` there in ms, and bold where a bound was missed. West and north kept all of theirs.

| Offered | A1 | A2 | A3 | B1 | B2 | B3 | servers' busy cores |
|---|---|---|---|---|---|---|---|
| 20,000 | 9.0 | 5.6 | 6.6 | 6.6 | 6.5 | 7.7 | 9.8 to 11.5 |
| 30,000 | **11.3** | 6.0 | 7.8 | 6.0 | 6.0 | 9.5 | 11.3 to 12.8 |
| 40,000 | **11.7** | 6.6 | 8.5 | 6.6 | 7.9 | **10.8** | 12.5 to 13.2 |

One run of the build with frame pointers, below, gave **15.6** at 60,000 while it was being profiled, and at 150,000
it gave **226** and missed bounds in every region.

**`stat` is faster in the other regions than in the primary**, where each read is confirmed. At 40,000 a second the median was
1.2 to 1.4 ms against 2.3 to 3.5, and the slowest 1% 2.9 to 4.0 ms (6.4 and 9.4 in A1) against 6.6 to 11.7. The open loop's timer adds about 1 ms.

**A save is listed in the other regions in time.** The slowest 1% of 500, in ms from the answer to the save, in B1, B2 and B3:

| | bound | idle cluster | beside 48,000 calls a second |
|---|---|---|---|
| west | 330 | 239, 238, 240 | 127, 121, 135 |
| north | 350 | 259, 258, 261 | 143, 143, 155 |

## Where the time goes

From `perf record -a -g` for 2 s at 400 Hz, once each, of the tag built with frame pointers, on another machine of that kind.
Figures are cores. A function's figure includes the libraries and the kernel below it, but no other function of Tidewater.
The allocator is counted within those, and again on its own.

| | servers | `Sender::send` | `DiskStore::get` | `DiskStore::write` | runtime | allocator | busiest thread |
|---|---|---|---|---|---|---|---|
| `lookup` | 11.7 | 2.3 | 0.5 | | 2.8 | 1.3 | 0.77 |
| `create` | 9.8 | 1.0 | 1.5 | 0.6 | 1.7 | 1.2 | 0.43 |
| `move` | 7.2 | 0.5 | 0.9 | 0.7 | 0.8 | 1.2 | 0.45 |
| `mkdir` | 7.4 | 0.5 | 0.9 | 0.6 | 1.1 | 1.0 | 0.42 |
| `main.toml`, closed | 14.9 | 1.6 | 2.3 | 0.4 | 2.5 | 1.4 | 0.26 |
| `main.toml` at 60,000 | 13.9 | 1.6 | 1.6 | 0.1 | 3.1 | 1.6 | 0.30 |

"Runtime" is all that had no function of Tidewater on its stack: tokio's scheduling, waking and parking, and fjall's own threads.

- **`lookup`** costs the servers 30 µs, of which the store takes 1.4. The rest is messages and tasks.
- **`create`, `move` and `mkdir`** cost 230, 720 and 810 µs over five replicas. Neither the cores nor any thread is full, and
  with 512 in flight a call takes 12, 51 and 57 ms. So they wait for each other somewhere, which this profile cannot show.
  The store's reads are searches of fjall's skip lists, and `mkdir` spends 0.4 more in `dirs::is_empty`.
- **`main.toml`** fills the servers' cores, and takes 10 or 11 at only 20,000 a second, when 260 a second are writes.
  At 60,000 the log and Raft (`FileLog::write`, `record_digest`, `Replica::apply`, `step` and `take_write`) take 1.6.
  Ticks of idle shards and small batches are the guess. In the closed loop the storage nodes take 4.6.
- **`write`** fills them too: `BlockFiles::put` 3.6, runtime 3.6, receiving 2.8, checksums 1.1, and the metadata nodes 2.4.
- **`bulk.toml`**: sending 5.9, reading blocks 3.3, and `Spares::take` 1.9. Of all that, 4.4 is the kernel clearing pages.
