# `--cache`: the kernel keeps names that exist

## The problem

With 16 threads the default mount made 5,300 calls a second on the main job, where JuiceFS made 60,700, and `ls -l` of 10,000 files took 6 s against 0.1. [The mount's own cache](mount-cache.md) gained 1.0 to 1.2 times.
The cost is the kernel's requests to the mount, and that cache saved none: `import pandas` made 23,136 with it and without, for 2,858 reads of metadata. It also hid 100 of 100 files that another mount had just published.

**The limit.** A `stat` that the kernel answers takes 1.5 µs. An open cannot go below three requests to the mount (open, flush, release) and one to the cluster while it stays current. The main job is 30% opens, so opens bound it.

## The options

A prototype on ec2acdd3 measured these, with 16 threads, over the default.

| Design | Gain | Verdict |
|---|---|---|
| Leases or streams of invalidations | not built | FUSE takes a lifetime and no deadline, taking a name back needs the directory's lock, and among 40,000 holders one is always slow |
| Keep only directories, and have the shard check the chain at the last name | 3.2 on the main job | It needs no clock, but `mv f d/` put a file into a published directory, and the kernel sends nothing that could stop that. So no cache can be the default |
| **Keep names that exist** | 8.4 | Chosen, as an option |
| Keep absences too | 2.0 times JuiceFS on `import` | It hides new files. It became `--cache-all`, for read-only mounts |

A kernel cache had been built and removed twice, because R7 and R8 promised more than one can keep ([1930](bugs/1930-the-kernel-resolved-writes-by-kept-names.md)). This time the contract was weakened first: R6 to R9 in [PROMISES.md](../tests/PROMISES.md).

## What the prototype had left open

**Permissions cost requests.** Users differ on root's mount, so the kernel must check them, and it then asks for each directory's attributes. On a quiet node that was 2.1 times the default's requests.
To bring the attributes along with a trace needs every directory's shard. Instead the trace *vouches*: the cluster has just let this caller through, so the kernel's question in the middle of that same call gets the known attributes, with no lifetime.
A directory is fetched and kept only at its second lookup within an eighth of the time. That share was reasoned and not tuned.

**The kernel's questions now come in the middle of a call**, and must not end its walk. And a call can now end with no request at all, which leaves things behind:

| Left behind | Harm | Guard |
|---|---|---|
| A trail whose next name the kernel had kept | A later, equal call gets an old absence | The trail is cut where the table of inodes disagrees with it |
| A walk that ended at a file | A later open takes that lookup for its own | An open looks its name up again, unless the lookup was seen to be for an open of that name |
| A detour of an open that failed | The next open passes for a second walk | A detour remembers the inode that it began at |

**This mount's own changes.** An open to write walks again, which replaces the kept name. `truncate(2)` and `link` do not. So a save takes the file's attributes back, which needs no lock, and the next `stat` is told to walk again.
The directory's attributes go too, or its mtime would hide a file that this mount has just closed. Open files have theirs taken back four times a second, or `tail -f` would miss appends.

**A rename takes a lifetime along.** If its source was stale, the new name would lead where it never led. So a rename's own lookups get no lifetime, and a kept source is looked up first. A change in between, or within the region's lag, still gets through.

**fuser has one field for a row's inode and its number.** A row whose inode has a spare number is listed without attributes, so no fork is needed.

## What failed

- A file that another mount had just opened up stayed refused. The kernel asks again before it refuses, and we looked the name up and expired the attributes. But an expiry makes the kernel discard answers that are on their way, this one included. It took three tries to see that.
- That same question used up the one second walk of a write through a bind mount. The script of 1920 showed it, when 162 short regression scripts were run with `--cache 1h`. Three others then saw a `stat` that was old, which the contract allows.
- `truncate` by a kept name went to a moved directory. We had thought that every write to a file walks again, as an open does.

## Figures

They were taken as in [mount-default-speed.md](mount-default-speed.md#figures), on a noisy machine: calls a second with 16 threads, three runs in turn with f1cd14a7's default mount. They include that page's gains. No answer was wrong.

| | Old default | `--cache 1s` | Ratio | Goal | The mount's µs for a call |
|---|---|---|---|---|---|
| main | 3,227 (2,590-4,396) | 32,608 (7,520-35,646) | 10.1 | 10 | 769 to 78 |
| import | 4,230 (3,777-4,484) | 15,958 (13,844-16,778) | **3.8** | 4 | 347 to 65 |
| walk | 4,773 (4,536-5,949) | 90,569 (80,693-102,409) | 19 | 13 | 250 to 10 |
| loader | 2,735 (2,423-2,753) | 5,455 (5,066-6,200) | 2.0 | 1.8 | 468 to 139 |
| build | 2,285 (2,199-2,333) | 3,154 (3,047-3,203) | 1.4 | 1.0 | 458 to 230 |
| poll | 3,379 (3,295-3,485) | 4,641 (4,550-4,893) | 1.4 | 1.0 | 310 to 148 |
| import, with `--cache-all` | the same | 37,938 (37,546-46,592) | **9.0** | 11 | 347 to 23 |

We do not know why one run of the main job made 7,520. By itself, over the new default and on a quieter machine, the cache gave 8.2 times on the main job (41,610 against 5,049) and 3.7 on `import`, in two runs each.

| `scripts/time-mount` | Default | `--cache 1s` | Goal |
|---|---|---|---|
| Requests for a call of the main job, at 50 calls a second, one run | 6.8 | 5.4 | at most 1.25 times |
| `ls -l` of 10,000 files on a new mount, ms | 3,026 | 161, 185, 198, where tmpfs took 56, 67, 48 | **2.5 times a local disk** |

The quiet node gains because a listing answers for its files. One that never lists was not measured. Neither were `import pandas`, `git` and `tar`, nor the looks at callers: each lookup still reads its caller's path, so the goal of a twentieth is probably missed.

## What stands in the way

In half a second of the main job the kernel sent 4,453 opens, as many flushes and releases, 3,837 lookups and 2,050 requests for attributes. The mount's profile is flat: 15% is waking and switching threads, and no other function has 5%.
The flush cannot go, since it ends a process's `fcntl` locks.

With `--cache-all` only opens are left, and a read takes 0.58 ms at the median where a `stat` takes none. A warm open still waits for nodes to hear of the open file ([2841](bugs/2841-a-reader-stopped-at-once-loses-a-short-file.md)).
Keeping the bytes of small files in the mount would spare that wait, and weaken nothing. It was not built, and its share was not measured.

The cache that this replaced took 0.3 ms for a `stat` from 100 ms away at 9a4582df, by `scripts/bench-afar`, and changed no other figure of that script.
