# Figures that the manual had before 0.3.0

The manual has only figures of the released code. These stood in it at `b0b17178`, and were not all run again.

## One machine

The latest figures from one machine. All of them were run, and each names the commit that it is of. [scaling.md](../../docs/running/scaling.md) has separate machines, and what was simulated or calculated.
[benchmarks.md](../../workloads/README.md) defines the loads and the wait bounds. The journal has [every earlier run](performance.md), with the raw results.

### 40,000 clients

    scripts/build-tuned release
    scripts/bench-crowd target/release/tidewater --rates 279000 --seconds 120 --warm-up 8 --timeout 5s --touch 90

A virtual machine of 32 AMD EPYC cores and 128 GiB on a shared host: 16 cores for the servers of three regions, and 16 for the load. Data is on tmpfs, **which makes fsync free**. There are three voters, and callers have the admin's credential.
Most of the machine's memory was used once beforehand, since [a fresh machine stalls otherwise](../the-crowds-stalls.md). The builds took turns, and these are all of their runs. All have thin LTO; the package's fat LTO was not measured. No answer was wrong.

| Build | Offered | For | Bounds missed, of 33 | `stat`: median, slowest 1%, ms | Longest wait, ms | µs a call: metadata, storage, load |
|---|---|---|---|---|---|---|
| `46a6e048`, [guided](../guided-build.md) | 260,000 | 8 s | 0 | 2.3, 4.5 | 175 | 33, 11, 26 |
| | **279,000** | **120 s** | **0** | 2.5, 5.7 | 218 | 35, 9, 24 |
| | 310,000 | 8 s | 0 | 2.8, 7.9 | 187 | 33, 10, 26 |
| | 310,000 | 120 s | **30**, and 3 calls failed | 2.7, 21.3 | 3,201 | 33, 8, 24 |
| | 360,000 | 8 s | **8** | 2.9, 10.0 | 211 | 28, 9, 24 |
| `46a6e048`, plain | 210,000 | 8 s, and twice 20 | 0 | 2.4, 5.0 to 5.2 | 182 to 197 | 44, 12, 32 |
| | 260,000 | 8 s | **4** | 2.8, 8.5 | 215 | 39, 12, 32 |
| `ec2acdd3`, plain | 160,000 | 8 s, and twice 20 | 0 | 2.9 to 3.2, 6.3 to 8.4 | 187 to 340 | 62 to 67, 14, 40 |
| | 200,000 | 8 s | **7** | 3.8, 10.6 | 213 | 54, 14, 38 |

Every rate was served. **279,000 a second held for two minutes, in one run**, against a goal of 500,000 in three. The servers' cores are the limit: two or three of their 16 were idle, and half of the load's.
The cause of the stall of 3 s at 310,000 is not known.

#### Other mixes, and trouble

**These are of older commits.** One run each, for 10 to 20 s, most with `--scale 0.3`. They are no peaks. No answer was wrong. `2df40173` was built with the profile `release`.

| Option | Offered | Result | Commit |
|---|---|---|---|
| a quota on `/` | 220,000 | every bound held; the metadata nodes took 41 µs a call, and 40 without it | `92fd7787` |
| `--voters 5 --users` | 160,000 | every bound held; 69 µs, on 15 nodes | `2df40173` |
| `--writes 10`, or 6,500 writes a second | 50,000 | every bound held | `2df40173` |
| `--hot-file 0.5` | 300,000 | all was served, but 14 bounds were missed; the slowest 1% of `stat` took 15 ms | `2df40173` |
| `--zipf 0`, a million files | 160,000 | every bound held; 43 µs | `ae8a9149` |
| `--dir` on one ext4 disk for all 21 nodes, `--processes 30` | 120,000 | all was served, but **every bound was missed**; the slowest 1% of `stat` took 97 ms | `2df40173` |
| `--fault kill` | 200,000 | no call failed. The longest waited 441 ms, and 1,205 ms once the node was back; 22 bounds were missed | a draft of `999b7bb2` |
| `--fault pause` | 112,000 | no call failed, and the longest waited 691 ms, but **1,558 ms once the node woke**, where 1,500 are allowed; 20 bounds were missed | `ae8a9149` |
| `--flood 3 --server-cores 8` | 90,000, and 270,000 for 7 s | 214,000 a second were served meanwhile. **106,109 calls failed** with their timeout of 5 s, and waits were seconds long for 7 s afterwards | `92fd7787` |
| `--cold-start` | 112,000 | no call failed, the longest waited 2.6 s, and waits were normal from the fifth second | `92fd7787` |

`--by-another-user` has not been run at this size.

### A few busy clients

    scripts/bench BINARY lookup create move write read --seconds 2
    scripts/bench BINARY lookup create --seconds 1 --clients 1 --in-flight 1
    scripts/bench BINARY main --seconds 3 --warm-up 2 --scale 0.1

Three versions took turns on such a machine, with thin LTO, on tmpfs. Single operations have 8 clients, and one region of 5 voters and 16 storage nodes. Medians of three runs, and their range:

| A second | [The first version](../baseline.md), `aa8b29a6` | `06cc586` | `2df40173` |
|---|---|---|---|
| The main job in a closed loop, thousands | 198 (193-213) | 335 (325-355) | **453** (452-454) |
| `lookup`, thousands | 413 (385-414) | 759 (739-791) | **831** (811-901) |
| `create`, thousands | 50 (47-50) | 107 (104-114) | **99** (98-100) |
| `move`, thousands | 12.3 (11.7-12.6) | 35 (34-38) | **31** (31-33) |
| `write`, MB | 3,580 (3,280-3,610) | 2,220 (2,130-2,230) | **2,400** (2,360-2,430) |
| `read`, MB | 6,500 (6,390-6,950) | 5,560 (5,530-5,890) | **6,840** (6,190-6,980) |
| One `lookup` at a time | 2,150 (2,000-2,200) | 2,570 (2,570-2,670) | **3,690** (2,450-4,130) |
| One `create` at a time | 1,230 (1,180-1,280) | 1,240 (1,210-1,300) | **1,300** (1,200-1,300) |

**`create` is 8% slower than in `06cc586`, and `move` 12%.** The cause is not known.

### A mount far from the primary

    scripts/bench-afar target/release/tidewater

One caller, files of 4 KiB, and a round trip of 100 ms, at `9a4582df`. Medians of three runs, in ms:

| Mount | Save a new file | Rewrite | Remove | `stat` | Open and read |
|---|---|---|---|---|---|
| root's | 218 | 218 | 107 | 1.0 | 2.3 |
| one that [may not trace its callers](../../docs/using/mounting.md#what-it-needs-of-proc) | 323 | 327 | 215 | **109** | **110** |

### Beside TernFS

    scripts/bench BINARY ops --seconds 3

**These are of an older commit, `6672ce7`.** Safety checks that were added later [cost large writes a quarter of their rate, and other operations up to 15%](performance.md#what-the-safety-fixes-cost). TernFS has not been run since.

One region of 5 replicas and 16 storage nodes at 10+4, on tmpfs, with 8 clients. The systems took turns on one Xeon machine, with 16 cores for the servers and 12 for the load. Tidewater had TLS and linearizable reads. Medians of three runs of 3 s:

| A second | In flight | TernFS | Tidewater | Ratio | Our worst run over its best | Target ratio |
|---|---|---|---|---|---|---|
| `lookup` | 512 | 685,000 | 1,195,000 | 1.7 | 1.6 | 3, **missed** |
| `lookup-hot` | 512 | 185,000 | 1,233,000 | 6.7 | 4.9 | 5 |
| `create` | 512 | 20,000 | 157,000 | 7.9 | 6.2 | 10, **missed** |
| `move` | 512 | 2,700 | 53,500 | 20 | 17 | 20 |
| `move-hot` | 16 | 300 | 10,500 | 35 | 26 | 100, **missed** |
| `mkdir` | 512 | 3,600 | 48,400 | 14 | 12 | 20, **missed** |
| `write`, MB | 32 | 2,800 | 4,400 | 1.6 | 1.47 | 1.5 |
| `read`, MB | 32 | 9,700 | 10,600 | 1.1 | 0.92 | 1.2, **missed** |

TernFS is its source of 2025-09-20, with its own client library, no garbage collector, and without the 10 ms that it waits before it sends a log entry.
Its load is a separate program, [not quite the same as ours](performance.md#beside-ternfs).

### A mount beside CephFS

    scripts/bench-mount /mnt/a /mnt/b

[These runs](../mount-speed.md) are **also from before those safety checks**, which cost a mount's publish up to 37%. The mount took turns with CephFS 16.2 through `ceph-fuse`, on a shared virtual disk, with an `fsync` before each close. Medians of three runs, in calls a second:

| Tidewater / CephFS | 4 KiB, 1 process | 4 KiB, 16 | 2 MB, 1 | 2 MB, 16 |
|---|---|---|---|---|
| publish | 234 / 134 | 2,425 / 890 | 70 / 48 | 348 / 164 |
| cold read | 584 / 289 | 8,555 / 925 | 102 / 82 | 1,021 / 199 |
| move | 289 / 409 | 370 / 892 | 245 / 396 | 365 / 797 |
| move, and `fsync` the directory | 300 / 158 | 382 / 502 | | |

Linux makes one move between directories at a time on each mount, and Tidewater's is durable when it returns. CephFS's is not, and CephFS answers `stat` from a coherent cache, where Tidewater asks the cluster.
One stream read 1.1 GB/s, or 1.8 with `O_DIRECT`.

### Other figures of older commits

| What | Figure | Commit and method |
|---|---|---|
| The main job from a few dozen busy clients, inside the wait bounds | 400,000 calls a second on tmpfs; 200,000 on ext4, the most that was offered | `6672ce7`; `scripts/bench BINARY main --rates …`, three runs of 5 s, 16 EPYC cores for three regions |
| Bytes read and verified | 5,900 MB/s of `bulk.toml`; 9,000 MB/s of one hot file | `6672ce7`; `scripts/bench BINARY bulk hot`, medians of three runs of 4 s on that machine |
| [50 million files](../little-memory.md#fifty-million-files-again), with memory for a quarter | 127,900 calls a second, 34% of the rate with a million files; 57 bytes of metadata a file | `e146497`; `scripts/bench BINARY beyond`, three runs, one region on one disk |

## Run on separate machines

These are single runs on small virtual machines of shared hosts, where the slowest 1% of a bare echo took 29 ms or more. So **no run kept the wait bounds**. No answer was wrong.

### Metadata

`workloads/main.toml` from 40,000 clients on 100 million files, by [scripts/machines](../../scripts/README.md#many-machines). Each of three regions had four replica sets of three 6-core machines, and 16 machines for storage and load. Data was on their own disks, and the builds had no LTO.
Waits are the median and the slowest 1% in the primary region, in ms.

| Commit | Offered a second | For | Served | Failed calls | `stat` | Move | Bare echo |
|---|---|---|---|---|---|---|---|
| `d3637114` | 500,000 | 20 s | 500,917 | 11 | 11 / 69 | 74 / 296 | 3 / 29 |
| | 1,000,000 | 30 s | 994,254 | **88,323** | 21 / 494 | **1,800** / 9,950 | 5 / 53 |
| | 2,000,000 | 120 s | **1,698,112** | 630,356 | 2,570 / 22,700 | 8,800 / 42,900 | 11 / 137 |
| the earlier `f1cd14a7` | 1,000,000 | 30 s | 1,014,462 | 1,106 | 27 / 4,190 | 90 / 3,560 | 5 / 81 |
| | 2,000,000 | 30 s | 1,989,559 | 1 | 142 / 2,940 | 220 / 2,650 | 7 / 53 |
| | 2,000,000 | 120 s | **1,861,953** | 83 | 15,400 / 45,000 | 15,400 / 44,800 | 8 / 97 |

Calls that an overloaded client never sent are not counted as failed. **From 1,000,000 a second on, the later commit's writes fell behind**, and made at most 2,200 moves a second. It is not known whether the code or the placement of the shards was the cause.
A power cut of the coordinator's leader at 500,000 a second left the rate as it was, but some calls waited 35 s, against a bound of 1.5, and nine writes ended unknown. [The journal](../where-the-time-goes.md) says where the time went.

At `5864b110`, three replica sets served 88% of three times what one did.

### Bytes

`workloads/bulk.toml` at the older `8a001f2`, in one region, for 12 s. Each 4-core machine ran a storage node and a client, and the files fitted the page cache.

| Storage machines | MB/s read and verified | Share of what raw TCP carried | MB/s when only writing |
|---|---|---|---|
| 8 | 3,572 | 84% | 1,335, at 4+2 |
| 16 | 7,144 | 92% | 1,985, at 10+4 |
| 32 | 14,347 | 93% | 3,827, at 10+4 |

Three regions of 8 such machines read 9,928 MB/s and wrote 146 MB/s for 20 s, and no region's backlog of copies grew.

## Simulated

Here the servers are real, but the disks, links or storage nodes are models.

### Spinning disks

These are real nodes on **modelled** disks of 100 seeks and 150 MB a second, with no cache: one run each of `scripts/bench-seeks --copies-up-to 4MiB`, on 16 disks with [the settings for them](../../docs/running/deployment.md#spinning-disks).

| | |
|---|---|
| Files of 2 MB read a second; saved | 832; 279 |
| Ranges of 64 KiB read a second | 1,248 |
| `bulk.toml` | 2,110 MB/s, or 88% of the disks' rate |
| of that, with one disk dead and being rebuilt | 92% |
| `bulk.toml` if seeking and moving bytes take turns (`--model summed`) | 1,102 MB/s |

### Up to 128 storage nodes

`scripts/bench-maintenance read --mbit 100` limits each node's link, on one machine. With files of up to 16 MB, reads used 82% of all links on both 8 and 128 nodes (`5216fda`).
With files of up to 128 MB they used 81% on 8 nodes and **63% on 128** (`13beeb6`), probably because a few large files are popular.

### A fleet of 60,000 disks

[`scripts/bench-fleet`](../../scripts/README.md#a-full-size-fleet) runs nine real metadata nodes, stand-ins for 1,500 storage nodes, and 10,000 calls a second. [Two runs](scaling.md#a-fleet-of-60000-disks) shared 24 cores with other work.
Founding took about a minute, and `status` under 2 s. No call failed, but **the wait bounds held only while the fleet was idle**. While it grew by a quarter or lost a rack, the slowest 1% of `stat` took 28 to 58 ms.

## Quotas

Single runs, with 500,000 files in 13,613 directories, 256 shards, and two regions on 8 cores of one machine:

| Command | Time |
|---|---|
| `quota list`, `quota users` | 14 and 21 ms |
| `quota set` on that tree, until it is counted | 0.4 s |
| `mv` of that tree into a quota | 51 ms, and 0.4 s more until it is counted |

[The journal](../quotas.md#measured) has the cost to the main job.

## Changing the primary

These are from `dev up` with three regions and 256 shards on tmpfs, all on eight cores. There the command itself is near to every region. Elsewhere
writes also wait for five or so of its round trips. The moves were made
under `bench run workloads/main.toml --clients 60 --rate 2000 --scale 0.005`. Nodes with large stores take longer to restart.

| | The command | Longest write | Longest `stat` | Failed calls |
|---|---|---|---|---|
| `move-primary`, six times | 0.8 to 1.9 s | 1.5 s | 1.0 s | none |
| `promote`, of an idle cluster | 1.6 s | 0.3 s for the first after it | | |
