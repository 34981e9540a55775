# The main job on a cluster that is larger than its memory

## The goal, and the result

The goal was 150,000 calls a second for two minutes inside every wait bound, in three runs of three, with purges keeping pace, and a young cluster no slower than b8b6e82a. **Both parts are missed.**
The aged cluster now serves 150,000 where it served 53,000, at a third of the CPU for a call. But its cores are then full, and it misses every bound. **It keeps them all at 75,000**, and all but one at 90,000. A young cluster's call costs about 5% more.

    scripts/bench-crowd BINARY --aged --scale 0.25 --timeout 5s --rates 150000 --seconds 120

That is 40,000 clients and 5 million files. Each store has 1,140 MB, and a `cache` of a tenth of that. The servers of three regions have 16 AMD EPYC cores, and the load 16. Both builds have thin LTO.
The new one is of the commit "Record the collapse of deferred writes, and the trial on 22 machines". They ran in turn on one quiet machine, each run on a fresh cluster. No answer was wrong.

| | Offered | For | Served | Failed | Bounds missed, of 33 | `stat`: median, slowest 1%, ms | Metadata, load: µs a call | Disk reads a call | Servers' idle cores | Unpurged, of 256 |
|---|---|---|---|---|---|---|---|---|---|---|
| b8b6e82a | 150,000 | 20 s | 52,886 | 2,380,230 | 32 | 37,000, 55,000 | 279, 296 | 0.86 | 0.1 | 256 |
| New | 150,000 | 120 s | 150,055 | 57,257 | 33 | 54, 441 | 93, 67 | 0.51 | 0.1 | 93 |
| b8b6e82a | 90,000 | 20 s | 56,173 | 1,279,547 | 32 | 9,100, 16,000 | 264, 285 | 0.70 | 0.1 | 256 |
| New | 90,000 | 120 s | 90,024 | 0 | 1: `move_directory`, 62 ms of 50 | 3.2, 6.3 | 119, 49 | 0.58 | 3.3 | 0 |
| b8b6e82a | 50,000 | 20 s | 49,943 | 75,479 | 26 | 5.1, 18 | 280, 101 | 1.17 | 0.4 | 255 |
| New | **75,000** | 120 s | 74,981 | 0 | **0** | 3.1, 5.5 | 135, 55 | 0.61 | 3.9 | 0 |

**Each rate ran once, not three times**, and the old build for only 20 s, for lack of time. So its caches were colder, which an earlier long run had put at a tenth of a call's cost.
Failures include the 35 s of warm-up. The new build at 150,000 and the old at 50,000 had no measured wait near the timeout of 5 s, so we infer that their failures came then, with cold caches.
An unpurged file may also be one whose removal was slow or failed.

Earlier runs, worse ones too:

| | Offered, for 25 or 30 s | Served | Failed | `stat`, slowest 1%, ms | Metadata, µs |
|---|---|---|---|---|---|
| b8b6e82a | 50,000; 75,000 | 49,957; 52,089 | 108,540; 1,003,044 | 25; 13,000 | 281; 280 |
| With the bug fixes since, but none of the changes below | 50,000; 150,000 | 49,893; 74,495 | 81,229; 1,742,247 | 43; 46,000 | 284; 191 |
| With the first three changes below | 100,000 | 100,096 | 0 | 9.5, with 9 bounds missed | 116 |
| The same, while the host took 0.4 cores | 150,000 | 134,776 | 47,848 | 12,500 | 103 |
| With drafts of receipts and of home replicas too, while the host took 1.4 cores | 110,000 | 109,651 | 7,912 | 976 | 114 |

## What changed

Each page says what its changes gain by themselves, in a crowd of a third of this size.

- [A cheap miss](cheap-misses.md): the read port fetches cold rows without waiting, and the cache keeps more of them.
- [Naming an open file within its lookup](naming-in-the-lookup.md): an open of a long file takes one request, not five.
- [Pruning from memory](pruning-from-memory.md): background work no longer makes a quarter of the disk's reads.
- [Receipts](receipts.md): a late call is not sent again and again.

**The benchmark changed too, which is no gain.** `--aged` had never purged, since its restart counted as a reboot of all voters, and its model of a disk spent 13 µs a call in `readlink`. Both builds ran with the mended scripts.
To see whether purges keep pace, the history's bytes were no use, since the crowd removes mostly empty files. So the script removes files of its own. We first allowed them 10 s, of which their removal took half, and missed a nearly idle cluster.

The model also learned to refuse a read that may not wait, which only the new build makes. Such a read costs no sleep, which was 5 to 6% of a node's profile before. Neither model charges the kernel's work on a real disk, which was about 20 µs a call.

## The limit, and where the time goes

By our reckoning a call needs 0.45 reads, which add 3 to 6 µs to the young cluster's 40. That is 180,000 to 195,000 a second. At 150,000 a call takes 93 µs, **a little over twice the limit.**

The servers compute, and requests wait for their cores. At 150,000 the metadata nodes have 14.0 of the 16, of which the read ports have 6.5. Storage has 1.6, the relay 0.2, and 0.1 are idle. The load has 5.4 idle cores of its own.
This is a profile of 3 s at 100,000 a second, with the first three changes:

| % of a node | A voter | A learner |
|---|---|---|
| The read port's threads | 40 | 55 |
| Of that: cold rows; sending replies | 7; 8 | 10; 12 |
| The consensus threads | 28 | 14 |
| The other threads | 32 | 31 |
| Across all threads: `futex`, `epoll_wait` and `ppoll` | 12 | 10 |
| Decoding values | 5 | 6 |
| Fetching rows on threads that wait | 3 | 4 |

## What stands in the way

- **Most of the CPU does not follow the rate.** The metadata nodes take 10.1 cores at 75,000, 10.7 at 90,000 and 14.0 at 150,000. So about 6 cores are fixed, and a further call costs about 52 µs. The young cluster takes 8.7 cores in all at 210,000. We have not found what the fixed part is. Small batches at the ports, which look again for cold rows every 100 µs, are our guess.
- **The bounds need over three idle cores.** So 150,000 needs a call at about 73 µs. No function of ours has over 3% by itself while the cluster keeps up.
- **A backlog makes calls dearer.** `Round::poll_waiting` then has 5% by itself, since it walks all waiting reads in each round. And at full cores the cold start fails calls.
- **`move` in the primary has almost no slack**: 47 to 48 ms of its 50 at both 75,000 and 90,000.
- The next step is [a home replica for each shard](home-replicas.md), which spared a fifth of the disk's reads in an experiment.

## What it costs a young cluster

`--rates 210000 --seconds 15`, and `scripts/bench BINARY lookup create --seconds 1 --clients 1 --in-flight 1`. Three runs each, in turn. All six kept every bound.

| | b8b6e82a | New |
|---|---|---|
| Metadata, µs a call | 39.5, 41.7, 38.9 | 42.6, 41.3, 41.3 |
| The load | 31.6, 34.3, 32.0 | 35.5, 32.4, 35.0 |
| `stat`, slowest 1%, ms | 5.5, 6.0, 5.5 | 6.0, 5.6, 5.5 |
| Metadata nodes' memory, GB | 18.1, 18.6, 17.3 | 18.7, 18.8, 19.8 |
| A lone `lookup`, a second | 3,929, 3,668, 3,984 | 3,450, 3,669, 3,385 |
| A lone `create` | 872, 878, 867 | 792, 839, 817 |

By the medians a call costs 5% more, where the ranges overlap. A lone `lookup` is 12% slower, and a lone `create` 6%. **The causes were not found.** Before the changes above, one pair gave 38.8 and 40.2 µs, so part of it may have come with the bug fixes.

One pair each of 10 s, with 8,000 clients and `--scale 0.3`, on the build with the drafts: `--zipf 0` at 180,000 took 36.9 µs before and 38.6 after, and both kept the bounds.
`--writes 10` at 50,000 kept them at 151 µs. The old build's run of that is void, since the host took cores then.

A real disk has [a page of its own](stalls-on-a-real-disk.md).
