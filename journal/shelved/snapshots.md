# Snapshots

**Verdict.** To be ported with changes, several of them blocking: after a restore a snapshot served another's bytes, one user's snapshot exposed another's closed file, and any writer could fill the cluster.

What follows describes commit `c15dc10`, not today's code.

## The problem

Every `stat` and `open` on a mount goes to the cluster. `import pandas` made 3,000 requests each time, and 40,000 machines would all ask the few shards of one
environment. Software and data sets never change, but nothing said so, and [leases](../mount-paths.md) need a clock. A snapshot says so: its name is never used again, so
all that is below it can be cached for good. [docs/using/snapshots.md](../../docs/using/snapshots.md) has what it promises.

## What a snapshot is

Only the last was built, so the rest is reasoning.

| Option | Against |
|---|---|
| A time, before which no shard prunes | One environment that is kept for a year stops all of the cluster's space from coming back. |
| A time, and a pin on each directory's [history](../history-and-listings.md) | A file that is moved out is owned elsewhere, so its home needs a pin anyway. A directory's past mtime changes once, at its next write, which no cache may see. A listing must step over all that came later, for ever. And a cold client asks once for each directory, always of the same three nodes. |
| A packed file on the storage nodes, as in CVMFS | Blocks reach other regions after the logs, so a region that is cut off could list a snapshot and know none of its names. Nor could a node filter it for one user. |
| **A copy of the entries, in immutable pages on the shards** | It takes time and room in proportion to the files, and two snapshots share no page. |

A page is one row, so a million files are a few thousand log entries, and deleting them is as few. Directories are numbered breadth first: a parent must name its children
before they are read, and the builder then holds only a queue and one page of each level. A directory's id in a snapshot is the snapshot's and that number, from a range that no live
directory is given. So the client needed only three cases, for a lookup, a listing and a directory's attributes, and links, `..`, `get -r`, Python and the console worked unchanged.

## Why the cluster builds it

A client that built it could die halfway, and could pin or forge what it may not read. The catalog's leader reads as the creator, and a new leader starts again under a new id,
at a new instant, which is still within the call. Going on with the old attempt was rejected, since two readings of a directory's mtime can differ.

Pruning is stopped on all shards for the build. Without that it would usually work, since retention is a day, but a build that outlasts a short retention would never end.
The first sketch had a row for each build on each shard, and then needed tombstones against a deposed leader's late messages. Sending the whole list of builds with every
step, and keeping the newest, needs none.

A pin is a count at the file's home, since only the home purges. That costs every purge one more lookup.

## Serving a crowd

Any metadata node answers for any snapshot, and fetches each page from its shard once. A client keeps to one replica set, chosen by its id.

Names are cached by nodes too, or every cold client would ask the catalog. To notice a deletion, a node asks again after 250 ms, and `delete` waits twice that before it returns.
No promise rests on that clock: a deleted snapshot that is shown has the right bytes or none.

The index of a manifest stays on the nodes, because its keys are names. For a user's credential a node takes out the directories that they could not reach, and gives one name
of a directory that they may only search. For that each directory carries the permissions above it that stop anybody.

## On a mount

A second FUSE connection, read-only and with the kernel checking permissions, could do without opens. But a mount inside a mount makes `umount` fail, and its `EROFS` would look like a cut.
So it is one connection, and a warm import still makes an `open`, an `ioctl` and a `release` for each file, and no lookup.

The kernel checks no permissions on names that it has kept. On a shared mount, the names into and through a directory that anybody may not search are therefore not kept.

**A wrong guess.** We thought that `ESTALE` from a deleted snapshot would make the kernel look its name up again. It does not after a `readdir`, and the test waited for ever. The mount now drops the name itself.

## Measured

All on one machine of 32 cores that other work kept at a load of 130 to 260, with data on tmpfs and a build without link-time optimisation. So the counts can be
relied on, and the times only roughly. `scripts/bench-snapshots` repeats them.

`import pandas` from an environment of 6,024 files, by root, in one region. Nine runs of each in turn; cold is a new mount. The local disk's pages were cached.

| | Median | Fastest | Requests for metadata | for blocks |
|---|---|---|---|---|
| local disk | 0.80 s | 0.56 s | | |
| snapshot, cold | 1.74 | 1.64 | 13 | 715 |
| snapshot, warm | 0.66 | 0.56 | 0 | 0 |
| live tree, cold | 4.05 | 3.64 | 3,273 | 715 |
| live tree, warm | 2.88 | 2.63 | 3,021 | 2 |

An earlier series, of 11,725 files and before the mount answered `ioctl` itself, had 2.2 times the local disk when cold, with 20 requests, and 1.3 times when warm.

The other two ran beside the main job, at 20,000 calls a second from 900 clients in three regions, with the cluster given priority over the other work. One run each.

- **A million files** took 6.4 s, and 35 s when the cluster got under two cores. No call failed. But over the 16 s, 1% of the primary's `stat`s took more than 18 ms, where the
  other regions had 9 and the bound is 10. The nodes' time went mostly to the store's writes and compaction, and to sending pages; the builder had a thirteenth of it.
- **1,000 new clients** in the primary each looked up the 484 paths of that import. Each made 17 requests, and all had ended after 1.6 s. When they also read up to 64 KiB of each
  file, 12 GB in all, that took 8.5 s. The main job had no error, but **missed its bounds**: over 26 s with both launches, 1% of the primary's `stat`s took more than 24 ms, most of them in
  the second in which the clients connected.

## Not solved

- A tail is pinned whole, so a log that grows after the snapshot is kept with all that was appended.
- Nothing limits how many snapshots a user has, and each may hold 50 million entries.
- A build that waits for a shard is in no listing, and stops pruning meanwhile.
- The layout of a file of more than four spans, and the extents of a tail, are still asked of the file's home at each open.
- The page size is a guess. We measured no other.

## `import pandas` again, on a quieter machine

`a1f4112` without LTO, at a load average of 40 on 32 cores. A local disk took 0.51 s. A snapshot took 2.70 times that when cold, with 19 requests for metadata, and **1.23 times when warm**, against a bound of 1.2, with none.
The live tree took 6.7 and 4.9 times.
