# Quotas and usage

## The problem

One user filled the cluster for all. Finding who took a walk of the whole tree, and the runbook's cure, a shorter retention, destroyed everybody's removed files.

A quota is a sum over a subtree, and a subtree is spread over all shards. Directories move, with everything below them, in one step. Bytes outlive their names, in the history and in snapshots.
What is said against an option is reasoning, unless it says that the option was built.

## Counting

| Option | Against |
|---|---|
| Walk the tree now and then | A walk of 2 billion files takes hours, and that is the overshoot |
| Recursive sums that each directory passes up to its parent, as CephFS does | A log entry for each level above each changed directory, in clusters without quotas too. The sum of a directory that is moved in is out of date by just what its user has written last |
| One node keeps every directory's own sum in memory, and the tree | Gigabytes, and minutes to read again after a failover |
| A project id in each file, and `EXDEV` for every move between projects, as XFS does | Setting a quota rewrites every file. `tidewater mv` and `os.rename` could not publish into a quota |
| **A sum and a label for each directory** | Chosen. A move or a new quota visits the directories below, in the background, and no file |

Each shard keeps sums by directory, by owner and by quota, and changes them in the step that changes a row. So failovers, replicas and backups need nothing.
The label lists all quotas above the directory. With only the nearest we would have needed a tree of quotas, kept in step with moves.
The limits are on the directory's own shard, and are gathered with the sums, so `set` is one ordinary write and `rmdir` ends a quota in its own step.

The sums are kept whether or not there are quotas, since "who has filled it?" is asked before there are any. An upgraded shard counts its old rows once, behind a logged cursor.

A directory that is moved in must be added up first. That reads one row for each directory, and stops at 20,000 with `EXDEV`.

## Enforcing

| Option | Against |
|---|---|
| Refuse once the periodic sum is over, as JuiceFS does | The overshoot is a second of all writers: 20 GB, or thousands of files |
| Give each shard a share of the room | A file can be larger than a 256th of the room, so shares must be called back, through logs |
| Make the quota's shard part of each write | Every save becomes a transaction, and one shard logs all of a team's writes |
| **One node reserves room, in memory** | Chosen. One call within the primary for a write that grows a quota. Its failover forgets the writes under way |

The leader works the charge out before the write is logged, and the facts can change in between: a small file is swapped for a large one just before its move. So the reservation is logged
with the request, and the rules work the charge out again with the same function. A refusal is simply a request without a grant. That settled three things at once: a repeat of a write that was
applied gets its old outcome, `EACCES` and `EEXIST` come before `EDQUOT`, and a node that has never heard of a quota does no work at all.

**Wrong guess.** We argued that old sums never show too much room, since all growth is reserved. But counting what was there is growth too. A symbolic link made just after `quota set` on a full
directory got through, in the test that opens the first release's cluster. The simulator's tests had all waited a second. Old sums are now not used for a quota that is being counted.

## What `rm` does

History must count, or a loop that rewrites one file fills the cluster. Then `rm` frees nothing for a day.

| Option | Against |
|---|---|
| Wait for the retention, as with ZFS's snapshots | A user on a mount removes everything and is still refused |
| Only a command to purge | The same, until somebody tells them of it |
| Purge the quota's oldest history whenever room is needed | One user's job destroys another's removed file, which is the old cure again |
| A second limit for history | The same question when that one is full |
| What the writer has removed gives way; the rest takes a command | Built first ("Add quotas on directories, and usage by user"). `rm` is the owner's word that they want the room, and a rewrite is not. But in the audit a 200 kB SQLite database filled 10 MB in 94 commits, and then could not be read, since its rollback needed room |
| **All of the writer's own history gives way, replaced versions last** | Chosen. Under a tight quota a job gone wrong can push out its own last good version |

The order is by three ages, not strictly oldest first: that would need an index by quota and time, which each move of a directory rewrites. The index is by owner and directory, which no move touches.
Unfinished versions go first. Otherwise the bytes of the very write that was refused would fill the quota, unseen.

A purged version keeps its row, so past listings stay right. Open files are pinned only after an eighth of the retention, which is too late here, but each node has its clients' lists, so a purge asks all nodes.
We first accepted that a list is half a second late. The audit then lost an open file to `(rm f; filter > f) < f`, so a purge now waits until the lists must have it.
A replaced version goes by the rule of [held versions](held-versions.md). The simulator found two mistakes here. A write was refused in the middle of its own purge, once the removed
version had gone and only those that it had replaced were left. And a version whose replacement had been appended to could never be purged: we asked whether two regions showed the appends up to *now*.
Later it found a third: a write went ahead while its purge still ran, and the purge, seeing the quota full again, took the next age too.

## Shared bytes

- **Links and copies count in full.** Charging shared bytes once needs a new payer when the first name goes, perhaps in another quota, and a removal cannot be refused.
- **A patch** would then cost a 1 GB database 1 GB for each commit. The version before it is charged only for what the patch stored. The rules cannot see whose spans a patch names, so a modified client can cheat until the retention ends. It can also upload blocks and never save them.
- **Snapshots.** Charging a snapshot its whole size is simplest, but a nightly one of a half-full directory would stop all writes. The file's home already knows when only holds keep it, so the hold has the quotas, and is charged from then on.
- **S3's parts** are under `/.s3`. Adding up a user's uploads in the gateway would miss other users' and race with itself. So the upload's directory gets the label of the object's, and loses it just before the join.

## Measured

`main.toml` at a fiftieth of its size, 20,000 calls a second for 9 s from 24 clients, three regions, development builds, all on 8 cores of a busy machine. These are the CPU seconds of the nine metadata nodes, in alternate runs:

| | Runs | Mean |
|---|---|---|
| Before (920db8cb) | 32.6, 32.1, 34.0 | 32.9 |
| Counting, with no quota | 32.9, 33.4, 32.6 | 33.0 |
| With a quota of 10 TB on the whole tree | 33.4, 33.5, 34.0 | 33.6, or 2.2% more |

The runs differ by more than the means do, and 40,000 clients were not tried.

One writer of 4 KiB files on a mount, in two runs, took 4.8 and 4.1 ms a file outside any quota, 5.1 and 4.8 under an ample one, and 5.7 and 5.5 under one of 100 MB. From 100 ms away that was 124, 126 and 320 ms.
Near a limit the mount had asked the primary again after each write of its own. It now subtracts its own saves from the last answer, and took 155 ms.

150 commits to a small SQLite database took 5.3 s with no quota or an ample one, and 8.9 s under 10 MB, where the longest took 1.3 s: a purge waits for the newest replacement to be copied. S3's puts and a 64 MiB upload were no slower under a quota.

24 writers on mounts in two regions raced for a quota of 3,000 files' bytes while each of the three voters was killed in turn. They saved exactly 3,000, in one run.

A listing of 1,000 quotas on empty directories took 22 ms. The sums are read twice a second, and that work grows with the quotas times the shards that each is spread over. We did not measure thousands of wide ones.

## What a second reader found

All five concern early purges, and were reproduced.

| Finding | Outcome |
|---|---|
| A `cp` that ended in "permission denied" had first purged its user's removed files | Mended. A reservation begins no purge. Only the rules' "quota exceeded" does, and the client then sends a new request. An upload checks its rights before it asks for one |
| A purge reached a deep tree that had just been moved out | Mended. No purge begins or goes on while the quota's labels spread |
| A write that could not fit, because of others' history, first purged all of its own user's | Left, and documented. It would need sums by user and quota, and would not help a file whose length is not yet known |
| A removed directory's history stays charged to a quota after its parent has left, and can be purged there | Left, and documented. The coordinator's tree has no removed directories to spread a label to |
| If the newest version is purged and an older one is another user's, `restore` brings back the older | Left, as a known issue |

## Not done

`check` does not compare the sums with the rows. It reads a shard in many pages while that changes, and the sums have no history to read at its instant.
