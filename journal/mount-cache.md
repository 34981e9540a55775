# `mount --cache`, and `/.snapshots` on every mount

## The problem

A default mount asks the cluster for every call by path, and the kernel asks the mount for every name. The [first cache](shelved/mount-cache.md) let the kernel keep everything, and was wrong twice: an `unlink` by a stale path removed
a published file, and a counter under a `mkdir` lock reached 22 of 40. The rule now is that reads may be stale, writes may not, and a grant empties the cache.

The hard part is `mkdir`. The kernel holds the parent's lock until it returns, and taking a name back needs that lock. The names that matter most are the lock's siblings.

## The options

All but the last were weighed and not built. What I say of the kernel is from memory.

| Way to empty the kernel's cache | Why not |
|---|---|
| `FUSE_NOTIFY_INC_EPOCH` | One call, no lock, and exact. But the next walk invalidates each directory: what is mounted below is detached, and `getcwd` there fails until the lookup has returned. That would happen at every `mkdir`, and drop all snapshots' names too |
| Expire each name | It deadlocks in the `mkdir`'s own directory, and two `mkdir`s would wait for each other |
| `default_permissions`, with a directory's `GETATTR` as a barrier | That request can also come under the directory's lock. It changes whom the kernel refuses, and a mount with one user's credential cannot use it |
| Outwait the whole time | 250 ms or an hour for a `mkdir` |
| Let the kernel keep nothing | Exact, but a `stat` at depth 6 still makes 7 requests to the mount |
| **By kind** | Chosen |

**By kind.** Attributes can be invalidated without a lock, and a walk to a regular file then ends in a request, which can say "walk again". So files are kept for the whole time. A directory's name has no such end. It is lent for 8 ms at a time
from the mount's own cache, a grant outwaits that, and none is lent for 250 ms after a grant. An absence has no inode, and a link leaves no trace in the inodes, so only the mount keeps those.

**The weak point** is that a directory's lease begins when its caller wakes up. A thread's next request shows by when it had woken, so its own later calls are safe. For another thread's, 12 ms are allowed. The docs say so.

**Writes** take the kept names from the inodes' parents, as if they had just been looked up, and the machinery for lagging regions does the rest. A working directory that has moved then looks like a stale path. Its write is refused once, the cache
is emptied, and the kernel's second try has no kept name: a lease that ended before a thread's last request returned cannot be on its path.

**Permissions.** The kernel keeps no name in a directory that is closed to anybody. The same rule serves `/.snapshots`, so neither needs `default_permissions`.

## Wrong guesses

- I took a path that holds now for a right one. But `rm -r link/d` goes on by a descriptor, and the names added above that descriptor hid the link by which it had been opened. Scripts 204 and 851 showed it, after my own tests had passed.
- A rename takes a kept name along, into a closed directory too. The first version checked the old parent.
- `d/../f` leaves no trace of `d`. Such a write now walks again, if the mount can see its path.
- I left out the first cache's listing of a directory that is searched often. A loop over 1,000 files then outran the time and never hit: 2,073 `stat`s a second (2,065-2,133), against 81,960 with it. `du` went from 30 to 61.

## Figures

**The machine's other cores had a load of 120 to 250**, and one build varied tenfold within ten minutes. Compare only within a row. Cluster, mount and load shared 8 cores, on tmpfs, in the primary, with a caller that is not root.
06cc586 is a release build, and the new code has no LTO. Each is the median and range of three runs in turn, in calls a second. The loops are Python's, for 0.6 s on a new mount, over 1,000 files at depth 6.

| | default | `--cache 250ms` | tmpfs |
|---|---|---|---|
| `stat` | 1,087 (1,035-1,186) | 81,960 (45,310-98,110) | 244,571 |
| 4 processes | 4,482 (4,152-6,147) | 437,832 (374,287-603,263) | 1,093,522 |
| 32 processes | 10,856 (9,984-15,594) | 394,450 (102,358-660,698) | 2,107,085 |
| `ls -l` | 1 | 27 (23-35) | 96 |
| `du` | 2 | 61 (52-76) | 242 |

**`ls -l` and `du` miss the goal of twice a local disk**, at 3.6 and 4. The kernel does not keep the listing itself, so I expect `FOPEN_CACHE_DIR` to close most of that.

`scripts/compare-mounts --threads 32 --scale 0.04 --seconds 1`, with no wrong answer:

| | 06cc586 | default | `--cache 250ms` |
|---|---|---|---|
| main job | 467 (231-501) | 1,817 (1,727-2,626) | 4,484 (4,029-5,203) |
| import | 474 (459-513) | 3,392 (3,311-3,766) | 14,202 (11,833-20,280) |
| walk | 678 (642-695) | 4,944 (4,792-5,018) | 36,449 (35,950-38,393) |

TernFS was not run. In an earlier series, `/.snapshots` on a default mount gave 216,486 `stat`s (165,886-240,276) where tmpfs gave 247,550, 169 `du`s (158-175) against 211, and 1,906 cold reads of 4 KiB (1,650-2,019) against the live tree's 697.

## The bug scripts with `--cache 250ms`

213 of the 219 that mount held at first. Then the failures but 850 and 1010, and their neighbours, were run again on the mended code. A mount that a script starts without the rig had no cache.

| | |
|---|---|
| 204, 851 | The link above. Mended |
| 934 | Four of its cases got the kernel's own "no". The two renames are mended. `ENOTDIR` for a file that has become a directory stays |
| 1010 | A rename of a kept name onto itself succeeds although the name has gone. The kernel sends no request |
| 850 | It reads on a mount straight after a `restore` on the command line, and gets the version before |
| 320 | The one for directories ran out of time at a load of 300. It held later, in 357 s. By then an open with `O_PATH` no longer used cached lookups, each of which had cost it a check by the primary |

## The default mount: what was looked at

Nothing here made it faster. Over 06cc586, in the same conditions: `stat` 2.7 times, from four processes 2.7, a cold 4 KiB 1.6, a cold 2 MB 2.1, publishes 1.9 and 1.5, a stream in reads of 4 KiB 1.0 and of 1 MiB 0.85.
For a caller that cannot be traced, `stat` was 1.6, from 32 processes 1.3, and a read 1.0. The ranges of the 2 MB, the streams and that last read overlap, so the two earlier regressions were neither seen nor disproved.

- With 32 callers 27% of the mount's samples are in two functions that wake and switch threads, and no other is above 2.2%. What is left is the number of requests.
- On a new mount, half of a stream's samples are the kernel clearing huge pages. Turning those off gained nothing: 227 MB/s (199-292) against 246 (202-258).
- **`mkdir -p` from afar** now leaves the `cd` after each `EEXIST` to be judged by its one write, which [was declined before](one-trip-from-afar.md). Below two directories it takes 4 trips in place of 5, and below four 6 in place of 9 by arithmetic.
  The price: if another mount replaces the directory in the second between such an `EEXIST` and the `cd`, the write can get `ESTALE`, where the `cd` would have found the new one.

## Tests that were changed

- `a_mount_of_the_live_tree_says_that_it_does_not_serve_snapshots` became `a_mount_of_the_whole_tree_serves_snapshots_and_changes_none`.
- `each_call_takes_its_number_of_round_trips` expects 4 for `mkdir -p`, in place of 5.
- `a_mounted_snapshot_lets_nobody_past_a_closed_directory_in_it_or_above_it` has more cases.

## Wrong answers that were mended later

| | Cause | Now |
|---|---|---|
| A racing rename got `EISDIR` for `ENOENT` | The kernel kept the source as a file and sent no lookup for it. It always looks the target up, found a directory, and refused | A target that would be refused has the kept files with the source's name looked up. If one has gone the kernel hears of no target, and the cluster answers |
| 1010 | I had blamed the kernel for sending nothing. It does look up the target, but the mount waited for two lookups of one name | A kept name counts as the first |
| `d/../f` through a link, a `cd`, or `O_RDWR` with `O_CREAT` | The rule read only the path of a certain write | It reads the targets of the links that were passed, and the paths of those calls |
| `d/../f` in a call that cannot be read | There is no path to read | Each directory whose name was lent during the call is looked up. Walking again at every such write would empty the cache each time, and use up the kernel's one retry |

My first version of the last left out the directories among the write's own hops. Those can be left over from the thread's earlier calls, and the primary checks only the ones that lead to the write.

What stays is in [limits.md](../docs/limits.md). 934 gets `ENOTDIR` for `rmdir(f)` and for `f/g`, since the kernel judges a kept name by its kind before it calls the file system. The one cure is to keep no file's name, and that is the cache.
850 is a stale read, which `--cache` allows.

## Rows that expired under their reader

A warm `du` of 1,000 files makes ten requests, yet its profile was mostly threads waking. A row is lent no longer than its directory's permissions, and only the listing was renewed at three quarters of the time.
So I take it that rows were now and then given with no lifetime left, and each cost a lookup. The permissions are now renewed along with the listing.

Milliseconds for one command by a user, its start included, as the mean of 120. Three runs in turn on 8 cores, without LTO, with the machine's other cores at a load of 130:

| | `--cache 250ms`, before | after | `--cache 1h`, after | tmpfs, beside "after" |
|---|---|---|---|---|
| `ls -l` | 22.2; 17.9; 23.1 | 11.3; 18.1; 19.8 | 13.2; 14.8; 16.1 | 10.7; 11.1; 11.3 |
| `du` | 17.5; 11.9; 13.4 | 9.8; 9.4; 14.2 | 8.8; 9.9; 11.3 | 3.3; 3.7; 3.0 |

The ranges overlap. By this method `ls -l` went from 1.9 times tmpfs to 1.6, and **`du` from 4.1 to 3.0, which still misses the goal**. An hour's cache is no quicker, so the rest is the cost of giving the kernel 1,000 rows again.
`FOPEN_CACHE_DIR` would spare that, and was not built. The kernel has one cached listing for all who have a directory open, so a reader could be moved from one instant's rows to another's halfway, and a rewind would ask nobody.

## Undone in part

The kernel no longer keeps anything: see [1930](bugs/1930-the-kernel-resolved-writes-by-kept-names.md). Later this cache was deleted for [one in the kernel, under a weaker contract](mount-kernel-cache.md).
