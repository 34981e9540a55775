# A mount that keeps names for a while

**Verdict.** To be rebuilt. It was the commit's largest gain, but with it an unlink by a stale path removed a published file 20 times of 20, and a counter under a `mkdir` lock reached 22 of 40.

What follows describes commit `c15dc10`, not today's code.

**The problem.** Every call on a mount asks the cluster, and the kernel asks the mount for each name in a path. TernFS's FUSE client lets the kernel keep names for 250 ms,
and with 32 threads did up to 4.4 times our work. [Leases](../mount-paths.md) cannot give that safely, so `--cache TIME` gives up linearizability openly, and nothing else.

## What we chose

* **Age counts from the question.** Each answer carries the moment before it was asked for, and the kernel gets what is left, less two ticks for its rounding.
  FUSE takes a duration and not a deadline, so a pause between our reply and the caller's waking adds to it. Nothing can cure that.
* **No lifetime after a change, and none beside a draft.** The kernel shares a name among all processes, and only some may see a draft. For later changes it mostly
  keeps itself true. It does not know that a close changes a directory's mtime, that two inodes can be one directory, or that a listing under way can put a saved version back
  in a draft's place. There the mount takes its answer back. That needs the directory's lock, which a call that waits for us may hold, so the wait ends when the lifetime would.
* **The kernel checks permissions** (`default_permissions`) if users differ, since a kept name skips the shard's check. The alternative, which snapshots use, is to keep only
  names in directories that all may search. That would have left a team's `0770` tree uncached. The price is one request for each directory and lifetime, sent beside its lookup.
* **Listings are kept by the mount**, and answer lookups too, absent names included. A directory is listed once lookups in it have cost as much. The kernel's own cache of listings
  could not hide a draft from strangers. `READDIRPLUS` saves the lookups that follow a listing.
* **A grant is a barrier for opens.** A lock usually guards *other* files, and a holder that opened last second's version would undo its predecessor's write. So an open asks again if its name
  is older than the mount's last grant. `stat` and absences stay as old as they may be. Raising the kernel's epoch would cover those too, but by its source that detaches whatever is mounted below.

## Wrong at first

The test of locks lost an update. The kernel had asked for a file's attributes, the mount had looked whether it had grown, and had noted the name as fresh although it led to another version by then.
"Asked, and led here" and "asked at all" are now two stamps.

## Figures

`scripts/compare-mounts --scale 0.3 --runs 2 --seconds 2`, in turn, with data on tmpfs: 8 cores for the servers, and 8 for the mount and the load. TernFS had one replica and its defaults, and we had three.
The machine was **very busy** (a load average of 450 to 650), and both sides had priority over the rest. Calls a second, at 250 ms:

| | TernFS, 1 thread | Tidewater | ratio | TernFS, 32 threads | Tidewater | ratio |
|---|---|---|---|---|---|---|
| the main job | 173 | 997 | 5.8 | 5,020 | 47,300 | 9.4 |
| `import` | 1,470 | 21,700 | 15 | 42,200 | 152,000 | 3.6 |
| `loader` | 278 | 671 | 2.4 | 32,400 | 79,200 | 2.4 |
| `walk` | 3,740 | 25,200 | 6.7 | 28,500 | 193,000 | 6.8 |
| `build` | 106 | 1,030 | 9.7 | 4,980 | 17,000 | 3.4 |
| `poll` | 143 | 2,530 | 18 | 323 | 9,150 | 28 |

TernFS's writes wait on a timer as shipped, which bounds it in `build` and `poll`, and in the main job with 32 threads. `import`, `loader` and `walk` only read. These trees are small (15,000 files in the main job), and a
larger one hits less often. `rsync -a` gains a tenth: it waits for five commits for each file.

Two such mounts ran `poll`, `build` and the main job with `--staleness 250ms`, while two metadata nodes were killed in turn: about a million calls, and no wrong answer or error.

## Repeated on a quieter machine

`a1f4112` without LTO, at 250 ms, beside TernFS's FUSE client with its defaults and one replica, on tmpfs. A fifth of each job's size, two runs each in turn, at a load average of 30 to 40 on 32 cores.

| Ratio to TernFS | main | import | loader | walk |
|---|---|---|---|---|
| 1 thread | 2.3 | 6.1 | 3.1 | 9.4 |
| 32 threads | 9.9 | 7.2 | 8.2 | 3.7 |

TernFS's slow moves bound its main job with 32 threads. `build` and `poll` were not repeated.
