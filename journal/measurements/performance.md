# Runs on one machine, up to ae8a9149

Every run, as it was written up at the time. [docs/performance.md](../../docs/performance.md) has the latest figures.

[The first part](#40000-clients) is the main job from 40,000 independent clients, which **misses its goal of 500,000 calls a second on one machine**. The rest of the page is from a few busy clients, and of older commits.
[benchmarks.md](../../workloads/README.md) defines the loads and the bounds, and [scaling.md](scaling.md) has separate machines.

## 40,000 clients

    cargo build --profile dist -p tidewater-cli
    scripts/bench-crowd target/dist/tidewater --rates 160000 --seconds 120 --timeout 5s

Virtual machines of 32 AMD EPYC cores on shared hosts: 16 for the servers of three regions, and 16 for the load. Data is on tmpfs, **which makes fsync free**. There are three voters, and callers have the admin's credential.
Each run has a fresh cluster, and lasts 120 s. No answer was wrong in any run of this part.

| Build | Offered | Served | Bounds missed, of 33 | Failed calls | `stat`: median, slowest 1%, ms | µs a call: metadata, storage, load |
|---|---|---|---|---|---|---|
| `ae8a9149`, `dist` | 160,000 | 159,957 | 0 | 0 | 2.2, 5.3 | 51, 15, 38 |
| | 160,000 | 159,986 | 0 | 0 | 2.1, 4.1 | 46, 14, 33 |
| | 160,000 | 159,995 | 0 | 0 | 2.0, 3.9 | 46, 13, 33 |
| the same, on a busy host | 190,000 | 189,966 | **4** | 0 | 2.7, 13 | 47, 14, 38 |
| | 220,000 | 219,698 | **33** | **29,672** | 13, 1,487 | 46, 11, 45 |
| | 250,000 | **195,539** | **33** | **2,216,476** | 25,788, 39,617 | 42, 14, 59 |
| `24c9b42b`, `release`, on a quiet host | 230,000 | 230,006 | **33** | 0 | 2.6, 147 | 42, 15, 33 |

**Only 160,000 a second held in three runs of three.** At 230,000 the longest wait was 4.7 s, and its cause is not known.
The busy host kept the machine's cores waiting for 3,314 s over those three runs, against 148 s over the three at 160,000. About 8 cores were missing at 250,000, and 4 at 220,000.

In short runs the servers' cores are the limit. In six runs of 8 s, of `fb835d7a` and a variant with `release` and half of the tree, 270,000 a second were all served, but inside every bound only once.
Of 340,000 they served 328,000 or more, with waits of seconds. [The journal](../where-the-crowds-time-goes.md) has the profile.

### Other mixes, and trouble

One run each of `ae8a9149`, for 10 to 18 s on a quiet host, with `--scale 0.3`. Only these rates were tried, so they are no peaks.

| Option | Offered | Result |
|---|---|---|
| `--hot-file 0.5` | 160,000 | every bound held; the metadata nodes took 39 µs a call |
| `--zipf 0`, a million files | 160,000 | every bound held; 43 µs |
| `--voters 5 --users` | 112,000 | every bound held; 90 µs, on 15 nodes |
| `--fault kill` | 112,000 | no call failed, and the longest waited 499 ms; 16 bounds were missed |
| `--fault pause` | 112,000 | no call failed, and the longest waited 691 ms, but **1,558 ms once the node woke**, where 1,500 are allowed; 20 bounds were missed |
| `--flood 3 --server-cores 8` | 90,000, and 270,000 for 7 s | 211,000 a second were served meanwhile. **311,114 calls failed**, and waits were seconds long for 7 s afterwards |
| `--cold-start` | 112,000 | **collapsed: 2,000 a second were served, 711,473 calls failed, and it had not recovered after 15 s** |

`--by-another-user`, `--writes 10` and a real disk have not been run at this size.

## A few busy clients

On one machine and from a few busy clients, the main job does **400,000 verified operations a second inside the wait bounds**, ten times the
[baseline](../baseline.md). That is on tmpfs, **which makes fsync free**; on a disk it held 200,000, the most that we offered. Tidewater is far ahead of TernFS on
changes to the tree, ahead on lookups and on writing, and about level on reading. It **misses five of the eight ratios that we set**, and is on the line with a sixth.

**Those figures are of `6672ce7`.** Safety fixes have since [made large writes a quarter slower, and other operations up to 15%](#what-the-safety-fixes-cost).
They come from a few dozen clients. [With 40,000 clients, or through a mount as an ordinary user](../figures-of-06cc586.md), a call costs several times as much.

## The targets

Figures are medians of three runs, which are all further down.

| | Target | Figure | |
|---|---|---|---|
| `lookup` | 3 × TernFS | 1.7 × | **missed** |
| `lookup-hot` | 5 × TernFS | 6.7 × | met |
| `create` | 10 × TernFS | 7.9 × | **missed** |
| `move` | 20 × TernFS | 20.0 ×; round by round 22, 18 and 19 | **on the line** |
| `mkdir` | 20 × TernFS | 14 × | **missed** |
| `move-hot` | 100 × TernFS | 35 × with 16 in flight; 154 × with 512 on our side | **missed** with equal numbers |
| `write` | 1.5 × TernFS | 1.6 × | met |
| `read` | 1.2 × TernFS | 1.09 ×; 1.22 × with 12 clients on our side | **missed** with equal numbers |
| `main.toml` inside the bounds | 3 × the baseline | 10 × | met |
| requests an operation | at most 1.3 | 1.02 | met |
| longest wait when a leader fails at 70% of the peak | 1 s | 0.80 to 2.0 s | **missed** in 4 runs of 6 |
| throughput is back after that | 3 s | 0 to 3 s | met |
| served while twice the peak is offered | 80% of the peak | 91 to 98% | met |
| the same with 200,000 calls in flight | 80% of the peak | 78 to 87% | **missed** in 1 run of 3 |

[Quoted from the journal](#quoted-from-the-journal), with other commits and often a busy machine or a single run:

| | Target | Figure | |
|---|---|---|---|
| metadata for a file, among 50 million | at most 200 bytes | 57 | met |
| 50 million files, with memory for a quarter | half the rate of 1 million | 34% | **missed** |
| mount: publishing | 2 × CephFS | 2.1 to 2.7 × with 16 processes, 1.5 to 1.7 × with one | met with 16, **missed** with one |
| mount: cold reading | 2 × CephFS | 5.1 to 9.2 × with 16, 1.2 to 2.0 × with one | met, but **missed** for one process with 2 MB files |
| mount: moving | 2 × CephFS | 0.4 to 0.7 ×; 0.8 to 1.9 × if both are durable | **missed** |
| mount: one stream | 2 GB/s | 1.1 GB/s; 1.8 with `O_DIRECT` | **missed** |
| one hot file | readers do not queue on its disks | 92% of all 16 nodes' links in use | met with the library; not run through mounts |

## What was measured, on what

Commit `6672ce7`, built for release with fat LTO. The client's retries were changed after it, in `8a001f2`, which these runs do not cover. The baseline is the tag `baseline`, with its own thin LTO.
Two virtual machines on shared hosts, each with 32 cores: an Intel Xeon for the comparison with TernFS, and an AMD EPYC that ran nothing else for the rest.
Figures do not carry over from one to the other. Servers had 16 cores and the load 12 others, on loopback. No run had a wrong answer.

**The runs are short**, 3 to 10 seconds each. They show nothing that takes minutes to build up, such as compaction or the sweeping of removed files.

## Beside TernFS

![Each operation's rate as a multiple of TernFS's, and its target](performance/ops.svg)

One region, 5 replicas, 256 shards, 16 storage nodes at 10+4, tmpfs, 8 clients, runs of 3 s. The systems took turns on the same cores, one up at a time.
Tidewater had TLS, linearizable reads and a fresh cluster for each run. TernFS had a fresh one for each round.

| A second | In flight | TernFS | Tidewater | Ratio of medians | Our worst over its best | Our busy cores, servers + load |
|---|---|---|---|---|---|---|
| `lookup` | 512 | 639,412; 703,540; 685,072 | 1,197,355; 1,117,088; 1,194,961 | **1.7** | 1.6 | 7.5 + 3.2 |
| `lookup-hot` | 512 | 184,521; 179,837; 241,077 | 1,360,229; 1,183,300; 1,232,917 | **6.7** | 4.9 | 7.5 + 3.3 |
| `create` | 512 | 23,603; 18,956; 20,026 | 178,994; 146,648; 157,444 | **7.9** | 6.2 | 13.6 + 2.3 |
| `move` | 512 | 2,671; 2,578; 2,795 | 57,957; 46,543; 53,525 | **20.0** | 17 | 11.7 + 0.4 |
| `mkdir` | 512 | 3,568; 3,153; 3,782 | 49,167; 47,019; 48,352 | **14** | 12 | 11.3 + 0.4 |
| `move-hot` | 16 | 324; 296; 293 | 10,470; 8,582; 11,199 | **35** | 26 | 8.5 + 0.3 |
| `move-hot` | 512, against its 16 | the same runs | 46,388; 43,580; 45,541 | 154 | 135 | 11.0 + 0.4 |
| `write`, MB | 32 | 2,823; 2,406; 2,767 | 4,580; 4,150; 4,431 | **1.6** | 1.47 | 12.9 + 6.7 |
| `read`, MB | 32 | 10,540; 9,352; 9,687 | 10,697; 9,722; 10,584 | **1.09** | 0.92 | 11.9 + 7.1 |
| `read`, MB, 12 clients against its 8 | 32 | the same runs | 11,837; 9,986; 12,691 | 1.22 | 0.95 | 13.1 + 9.1 |

**These are rounds 2 to 4.** In round 1 a compiler took up to 11 cores, mostly beside Tidewater, so we ran a fourth. Round 1 is in the raw results, and counting it makes
`lookup-hot` 5.7, `create` 7.0, `move` 18 and the two rows of `read` 1.02 and 1.17. In the other rounds, other processes took 1.5 cores at most, for moments.

TernFS is its source of 2025-09-20, with its own client library and no garbage collector. We took out the 10 ms that it waits before it sends a log
entry, which is in its favour, and stopped RocksDB from preallocating. Its load is a separate program and not quite the same: 4,096 names to look up
against our 8,192, moves between disjoint pairs of directories against any two, and files of 2 MiB against 2 MB. It checks its answers after the run, and ours during it.

The ratios were set from figures that we were given, of a machine where TernFS was slower: 313,000 lookups, 13,100 creates and 1,610 moves a second. Where the journal
names a rate as a target it comes from those. Only a ratio from one machine counts here.

| Missed | Bottleneck | What was tried |
|---|---|---|
| `lookup` | Waiting, with half of the servers' cores idle. A majority confirms each read, so a lone one wakes four cores and takes 280 µs, and 512 in flight could not pass 1.8 million a second. TernFS filled its load's 12 cores, so its servers may do more | [One round for a whole node, and rounds that overlap](../confirming-reads.md). [Threads that never sleep](../threads-and-memory.md#where-a-lookups-time-goes) gave only a tenth more. Leases were refused, since they trust a clock |
| `create` | The servers' cores. Five replicas apply, flush and send, about one entry to a message, and no function has over 7% | [Fewer copies](../applying.md#a-second-look-at-a-save) saved a twentieth, and larger batches nothing. One Raft message for many groups was not built |
| `move`, `mkdir` | [No one queue](../logging-only-decisions.md#where-a-move-waits): a move waits for a wave, the slower of two shards, and then its decision's log round | Two log rounds for three, paced waves, and a leader that does not block on its own state. Wider windows and more threads did not help |
| `move-hot` | With 16 in flight the rate is 16 over the wait: 1.5 ms for two log rounds, mostly between threads and processes. TernFS makes these moves one at a time, so it was run only with 16 | The same. Threads that never sleep gave nearly half as much again, for all of their cores, and were not kept |
| `read` | Our load gives each client one thread, so 8 use 7 of its 12 cores, where TernFS's uses all. The rest is [the cost of each byte](../threads-and-memory.md#what-bounds-bench-op-read), with no large part | Two threads a client gained little, and more in flight lost. Another cipher library gave some 4%, and was not taken |

## The main job

![The slowest 1% of stat against the offered rate, for each run](performance/waits.svg)

`main.toml` at full scale, a million files, on three regions with round trips of 60, 100 and 150 ms. Old and new took turns, with a fresh cluster for each round.
Each rate ran for 5 s after 3 s of warm-up. A cell is the slowest 1% of `stat` in the primary in ms, and **bold** if any bound was missed in any region.

| | Offered | Round 1 | Round 2 | Round 3 | Servers' busy cores |
|---|---|---|---|---|---|
| the baseline, tmpfs | 30,000 | **13.1** | 6.9 | 8.1 | 12.8 |
| | 40,000 | **12.5** | 7.4 | 9.9 | 13.4 |
| | 60,000 | **23.6** | **10.1** | **15.7** | 13.9 |
| now, tmpfs | 200,000 | 3.3 | 3.2 | 3.4 | 11.9 |
| | 300,000 | 3.9 | 3.9 | 4.8 | 13.3 |
| | 400,000 | 5.3 | 8.2 | 6.7 | 14.7 |
| | 500,000 | **257.0** | **203.9** | **175.4** | 15.4 |
| now, ext4 | 50,000 | 2.6 | 2.6 | 2.6 | 7.8 |
| | 100,000 | 2.7 | 2.7 | 2.8 | 10.0 |
| | 200,000 | 4.5 | 3.7 | 5.4 | 12.5 |

| | Highest rate inside the bounds | Closed loop, 768 in flight | Requests an operation |
|---|---|---|---|
| the baseline, tmpfs | under 30,000; **40,000**; 40,000 | 133,195; 175,814; **153,130** | 1.13 to 1.14 |
| now, tmpfs | **400,000** in each | 408,585; 384,771; **391,710** | 1.02 |
| now, ext4 | **200,000** in each, its top step | 343,534; **326,156**; 277,628 | 1.02 |

Medians are in bold there, and the steps are coarse. The closed loop gains only 2.6 times, with 15 cores busy in both.
With 12,288 in flight the same cores do 857,000 (below), which was not run on the baseline.
All the nodes shared one virtual disk for ext4. A synced write of 4 KiB took 0.2 to 0.3 ms there, so it says little about slower disks. The baseline was not run on it.

`2ceb71a`, from before the [checks against attacks](../attacks.md) and the latest tuning, took turns too. It held 300,000, 400,000 and 300,000, though its last round missed one bound at 200,000.
Since then the medians of lookups rose by 35%, moves and `mkdir` by 20 to 39%, and `create` by 9%. `write` fell by 3%, which is within its runs' range.

## Overload and failover

On tmpfs. The *peak* is a closed loop with 12,288 in flight, which fills the servers' cores; the bounds were not judged there. Overloads ran for 3 s. Their only errors were calls that the generator never sent.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| the peak, a second | 929,996 | 856,541 | 773,013 |
| served of it while twice that is offered, 12,288 in flight | 91% | 98% | 97% |
| the same with 200,000 in flight | **78%** | 87% | 85% |
| and its requests an operation | 1.23 | 1.19 | 1.23 |
| offered during the failovers, 70% of the peak | 650,997 | 599,578 | 541,109 |
| `SIGKILL`: longest wait in east, west and north, ms | **1,972**, 747, 889 | 625, 761, 804 | 730, 830, 895 |
| seconds until 90% of the rate is back for good | 0 | 0 | 0 |
| `SIGSTOP`: longest waits | **1,861**, 886, 933 | **1,164**, 978, **1,021** | 890, 882, **1,012** |
| seconds until it is back | 0 | 1 | 3 |

![The longest wait in each failover](performance/failover.svg)

**Failover misses its second at this load.** The node that leads the coordinator and a third of the shards was away for 3 s, and no call failed.
The rate is past what holds the wait bounds with every node up, so there are few spare cores to work off a backlog. That is our guess at the cause, and it was not
profiled. A wait is counted when it ends, so "once it is back" includes calls that began before.
At 208,000 and 216,000 a second, [four earlier runs](../failover.md) waited 789 ms at most.
Those runs had an election timeout of 400 ms, which is now only the longest:

| The node that is lost | Its groups elect another leader after |
|---|---|
| is killed while the cluster takes writes | 30 ms |
| is paused or cut off, or its machine dies, while the cluster takes writes | 150 ms, so a stall of 100 ms moves no leader |
| the same, if the other voters have stalled too, or for 30 s after a false alarm | up to 400 ms |
| is lost from a cluster that has taken no write for a second | 400 ms |

A metadata node that is lost in another region holds up that region's writes for 250 ms under a steady load, and otherwise for 500 ms.

These runs predate [the present handling of floods and failures](../../docs/running/overload.md).

## Bytes

Three regions, tmpfs, runs of 4 s. Loopback has no speed limit, so these show the cost in cores, and not how evenly links are used.

| MB/s read and verified | Round 1 | Round 2 | Round 3 | Busy cores, servers + load |
|---|---|---|---|---|
| `bulk.toml` | 5,866 | 5,847 | 6,178 | 15.2 + 9.4 |
| `hot.toml`, one file of 2 MB | 9,011 | 8,988 | 8,732 | 14.3 + 10.3 |

The baseline's `bulk.toml` gave 3,607 to 5,237 on another occasion, so we claim no gain over it.

## What the safety fixes cost

`62114e1`, from before the fixes, took turns with later commits on an AMD EPYC virtual machine of 32 cores, on tmpfs. **Both sides were built with thin LTO**, so compare the ratios with the rest of
this page, and not the rates. The first series had four rounds against `67decbd`. The second had three against `3fd580d`, on another such machine that was a fifth slower and less steady. No run had an error or a wrong answer.

| A second | Before | After | Ratio of medians | Round by round | Second series | Round by round |
|---|---|---|---|---|---|---|
| `main.toml`, closed loop | 384,000 | 358,000 | 0.93 | 0.92, 0.86, 0.99, 0.98 | 0.97 | 0.68, 0.97, 1.05 |
| `lookup` | 851,000 | 768,000 | 0.90 | 0.80, 0.88, 0.94, 0.96 | 1.05 | 0.76, 1.06, 1.16 |
| `lookup-hot` | 856,000 | 783,000 | 0.92 | 0.88, 0.87, 0.95, 0.95 | | |
| `create` | 133,000 | 112,000 | **0.85** | 0.78, 0.80, 0.90, 0.94 | 0.92 | 0.79, 1.00, 1.06 |
| `move` | 42,000 | 36,700 | **0.87** | 0.82, 0.85, 0.91, 0.96 | 1.03 | 0.85, 1.09, 1.06 |
| `move-hot`, 512 in flight | 40,300 | 35,800 | **0.89** | 0.83, 0.96, 0.88, 0.90 | | |
| `mkdir` | 39,000 | 36,500 | 0.94 | 0.86, 0.97, 0.88, 0.98 | | |
| `write`, MB | 3,710 | 2,660 | **0.72** | 0.67, 0.73, 0.76, 0.72 | **0.74** | 0.51, 0.81, 0.87 |
| `read`, MB | 6,640 | 6,590 | 0.99 | 0.92, 0.96, 1.08, 0.95 | | |
| mount: publish 4 KiB, 1 process | 397 | 311 | **0.78** | 0.80, 0.78, 0.81, 0.71 | | |
| the same, 16 processes | 3,560 | 3,520 | 0.99 | 0.97, 0.96, 1.05, 0.98 | | |
| mount: publish 2 MB, 1 process | 151 | 95 | **0.63** | 0.61, 0.61, 0.70, 0.60 | | |
| the same, 16 processes | 860 | 697 | **0.81** | 0.79, 0.78, 0.86, 0.87 | | |

Bold is a loss of over a tenth. A mount's moves, cold reads and `stat`s gave 0.94 to 1.10. In the first three rounds the host held back the new code's cores two to eleven times as long as the old code's,
so the fourth round may be nearest the truth. In the second series it held back the new code in the first round, and the old code in the other two, which flatters the new.

| `main.toml` at a fixed rate | Servers' busy cores, before | after | Slowest 1% of `stat` in ms, before | after |
|---|---|---|---|---|
| 200,000 | 12.4 | 13.2 | 7.2, 3.5, 3.5, 3.4 | 4.1, 4.2, 8.8, 3.5 |
| 300,000 | 13.8 | 14.3 | **10.3**, 4.0, 5.1, 4.5 | 6.7, 7.3, 5.7, 5.7 |
| 300,000, second series | 14.8 | 14.6 | **25, 31, 14** | **13, 19**, 6.2 |
| 400,000, second series | 15.2 | 15.2 | **590, 147, 54** | **1,371, 68, 36** |

Bold missed a bound. Neither side held 400,000 there, so **that figure has not been repeated since the fixes**. Nor were TernFS and CephFS run again. By these ratios `write` is now about 1.15 times TernFS's
and `move` about 17 times, and a mount publishes files of 2 MB about 1.7 times as fast as CephFS with 16 processes and no faster with one. **All of those miss their targets.**

Large writes pay for a hash and a fingerprint of every block, and a mount's publish for the claim that `O_EXCL` makes. [The journal](../cost-of-safety.md) has the profiles, and [fixes.csv](performance/fixes.csv) the runs.
The commands were `scripts/bench BINARY ops --seconds 3`, `scripts/bench BINARY main --seconds 5 --warm-up 3 --rates …`, and `scripts/bench-mount A B --only files` on one region with 3 replicas.

## Quoted from the journal

None of this was run again for this page. Each file says how it was measured.

**[Fifty million files](../little-memory.md#fifty-million-files-again)**, at `e146497`, three runs each, in one region of 3 replicas on one disk: 127,900 a second with 716 MB for each node,
against 380,200 for a million files. With all of the memory, 50 million gave 85% of that. The bottlenecks are the disk and the cores: half would take 85,000 reads a second where such a disk gave 67,000,
and a call costs 104 µs instead of 26. Keeping filters and indexes in memory, no read-ahead and smaller cached rows raised the share from 25%, as a longer warm-up may have. Reads in batches were not built.

**[The mount](../mount-speed.md)** took turns with CephFS 16.2 through `ceph-fuse` three times, on a shared virtual disk, with an `fsync` before each close. CephFS's close is not
durable without one, and it answers `stat` from a coherent cache, where ours asks the cluster. Medians a second:

| Tidewater / CephFS | 4 KiB, 1 process | 4 KiB, 16 | 2 MB, 1 | 2 MB, 16 |
|---|---|---|---|---|
| publish | 234 / 134 | 2,425 / 890 | 70 / 48 | 348 / 164 |
| cold read | 584 / 289 | 8,555 / 925 | 102 / 82 | 1,021 / 199 |
| move | 289 / 409 | 370 / 892 | 245 / 396 | 365 / 797 |
| move, and `fsync` the directory | 300 / 158 | 382 / 502 | | |

- *Moves.* Linux makes one move between directories at a time on each mount, and ours holds that lock until it is durable, 2.7 ms. Both paths are now traced before the lock is taken.
- *One process* pays for each round trip through the kernel, and for the commit. One request for each system call, no hand-off between threads, and polling after an answer all helped; more
  threads and larger reads did not. With 2 MB files one call in ten sometimes takes 15 to 45 ms, which is unexplained.
- *One stream* is bound by the reader's own thread, mostly in the kernel as it fills its cache 4 KiB at a time.

**[A hot file](../crowds.md)** is lent out through the other nodes' memory. On 16 nodes with links of 800 Mbit/s that took it from 987 MB/s to 1,477, in one run each.

### The four trade-offs

Both sides of each were built. All but the store's were compared on a busy machine.

| | Kept | Lost, and its commit | Kept against lost |
|---|---|---|---|
| [Paths](../mount-paths.md) | a checked cache, which assumes nothing of clocks | leases, `433f4ff` | `main.toml` 170,000 against 127,000 a second, and a directory's move 21 ms against 33. Leases gave a busy mount 28% more, but with a paused mount 5 of 272 moves left a stale path |
| [Blocks](../packed-blocks.md) | packed, up to 256 KiB | a file for each, up to `9e3226d` | `write` on ext4 1,055 and 1,182 MB/s against 178 and 291. In `main.toml` a sixth less CPU for storage, but the slowest 1% of publishes 45 ms against 35 |
| [The store](../fjall-or-rocksdb.md) | fjall | RocksDB, `12f9d12` | `main.toml` the same. Beyond memory 1.8 times the gets, with a slowest 1% of 1.0 ms against 2.3. A build of 3 CPU-minutes against 45. RocksDB loads 2.7 times as fast. Both passed 25 simulated power cuts |
| [Moves](../logging-only-decisions.md) | only decisions are logged | begin before the prepares, up to `d5ea7fb` | `move` 32,400 and 35,300 a second against 26,200, and a move in `main.toml` 2.9 ms against 3.5. The loser in those runs was a patch on the new code; its commit is slower still |

## Repeating Tidewater's side

    cargo build --release -p tidewater-cli
    git worktree add ../baseline baseline && (cd ../baseline && cargo build --release -p tidewater-cli)
    new=target/release/tidewater old=../baseline/target/release/tidewater

    scripts/bench $new ops --seconds 3
    scripts/bench $new move-hot --seconds 3 --in-flight 16
    scripts/bench $new read --seconds 3 --clients 12
    scripts/bench $old main --seconds 5 --warm-up 3 --rates 30000,40000,60000
    scripts/bench $new main --seconds 5 --warm-up 3 --rates 200000,300000,400000,500000
    scripts/bench $new main --seconds 5 --warm-up 3 --rates 50000,100000,200000 --dir /mnt/disk
    scripts/bench $new overload --seconds 3 --warm-up 2
    scripts/bench $new failover --seconds 3 --rates 600000    # 70% of the peak that the last one printed
    scripts/bench $new bulk hot --seconds 4 --warm-up 1

The raw results are [ops.csv](performance/ops.csv) and [main.txt](performance/main.txt), and `scripts/plot` draws them.
