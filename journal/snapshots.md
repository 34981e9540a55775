# Snapshots

## The problem

A default read asks the cluster, so a warm `import pandas` makes 2,750 requests: 110 million for one launch on 40,000 machines. Nobody could freeze a data set either.
c15dc10 built snapshots ([its entry](shelved/snapshots.md) says why they are a copy of the entries, in immutable pages). Its design was sound for ordinary faults, but it knew nothing of
restores from a backup, or of the rule that the past is closed by the present. Two faults were reproduced on it: after a restore one snapshot served another's bytes, and Bob's snapshot of
`/home` kept Alice's file readable after she had closed it. This entry is about what changed. [docs/using/snapshots.md](../docs/using/snapshots.md) has the promises.

## Ids

Ids came from a counter, which a restore takes back, and every cache is keyed by them for good. But a directory's id has only 64 bits, and must say which snapshot it is in.

| Option | Against |
|---|---|
| 32 random bits, beside the directory's number | Too few: among 10,000 snapshots, two meet with a chance of one in a hundred |
| A wider directory id | Every live path, cache and request pays for it |
| A snapshot as a view of the client, with ids of its own | A link from the live tree, or `du` of two paths, crosses between views |
| **The id is that of the snapshot's top, with 60 random bits, and the other directories follow it** | The client needs a table of the ranges that it has found |

The table also solves the upgrade. c15dc10 made every id that begins with `0xe` read-only, and one existing directory in sixteen has such an id. Now the prefix is only a filter, and an id
is a snapshot's only if it lies in a range of the table. The builder asks the coordinator whether its range has ever had a live directory, and new directories avoid the prefix.
`formats/clusters/lookalikes.metadata-13.tar.gz`, written by 06cc586, has seven such directories and a real `/.snapshots`. That one stays what it is: a client asks the root's shard once
whether the name is free, and no write can take it afterwards.

## Names

| Option | Against |
|---|---|
| Cached for good, and emptied at a leap | A warm client asks nobody, so it never hears of the leap, or of a deletion |
| Asked for at every call | Every read by path goes to one shard |
| A lease that `delete` waits out, so that names can be used again | A paused client could then show the old snapshot's bytes under the new one's name, with no restore at all |
| **Never used again, emptied at a leap, and asked for again after a second** | One request a second from a client that is reading by path |

So a clock matters only after a restore that lost the name, for a client whose clock stood still all through it. A mount goes by the id, and asks nothing.

A deleted snapshot stays in the catalog until its deletion is pruned. c15dc10 dropped it at once, so a region could show the deletion of `v1` before the earlier change of a link to `v2`, against P7.
The pages and holds age in the same way, which also lets a reader finish an open file. The price is that space comes back only after the retention period, as with `rm`.

## Creating takes two writes

In c15dc10 the cluster finished a build whatever became of the client. So `snapshot create; rm -r`, after a timeout, could publish a picture of the half-removed tree, although a write whose
outcome is unknown must never take effect after a later one. Now the build's outcome waits in the catalog, and the client publishes it by an ordinary write, which has that guarantee already.
A timeout during the build is a definite refusal, and Ctrl-C leaves nothing.

## One way for a part to end

c15dc10 had the catalog's leader push a list of builds to all shards, and then push drops. After a restore that list could be from the future, and rows could be left that nobody dropped.
Now each shard's leader asks the catalog what has become of the ids that it has parts of. That one mechanism covers deletions, abandoned attempts, late messages and both directions of a restore.
It asks only when its parts or the catalog have changed, and a cluster without snapshots sends nothing.

## After a restore

A restored shard can lose holds and pages while the catalog still lists their snapshot. The pass that follows a leap already keeps everything from being purged, so mending is its last stage.
A pass also follows a mere reboot, and must not read every manifest then. So each part has a checksum, and only a snapshot whose parts do not add up is read and held again.

- The first sketch counted rows. An interrupted mending adds rows, and could make the count right while some were still missing. Batches have random ids now, and the checksum is their sum.
- A flag on each part that says "complete" fails if a shard loses the middle of a build and logs the flag afterwards.
- A build can be complete, lose a part, and be published after the pass has listed the catalog. So the pass first gives up all attempts.
- A home can lose the purge of a held file too. The pass has just counted all owners, so a file that it did not see is purged with its last hold.

Lost pages cannot be made again, since the history of their instant may be gone. Such a snapshot was made after the backup, and is marked as damaged.

**A wrong guess in a test.** The race among moves, purges and restores first demanded a clean `check` at its end, and then that no block be left but those of unlisted files. Both failed.
A restore of one set can leave a file that was moved between sets with no name, or with two, and the latter is kept for good. The test now allows those two outcomes for files that crossed
the restored set's boundary, and demands that every other file is purged and that no block outlives its record. Its workload, its seeds and its demands of snapshots did not change.
A hold does make "two owners" more likely than before, since the home remembers for longer that one has let go.

## The mount

c15dc10 served `/.snapshots` inside the live mount, with a second unbounded table of inodes, and a warm import still made an `open` and a `release` for each file. `mount --snapshot` is a connection of
its own, so it can tell the kernel to open files by itself and to check permissions. The kernel knows nothing of the directories above the source, and checks nothing but modes on a name that it has kept.
So their permissions are folded into the mode of the mount's top. The test kills the mount's process once it is warm, and compares the whole tree again.

## Measured

`scripts/bench-snapshots`, with one region of three metadata and three storage nodes, and the client, all on 8 cores. Data was on tmpfs, the build had no link-time optimisation, and the machine's other
cores were overloaded.

| `import pandas`, five runs of each in turn | Median | Range | Times a local disk |
|---|---|---|---|
| local disk, cached | 0.70 s | 0.53-0.79 | |
| `mount --snapshot`, warm | 0.68 | 0.53-0.86 | 0.98 |
| `mount --snapshot`, a new mount | 1.59 | 1.38-1.78 | 2.3 |
| live mount, warm | 4.13 | 3.80-4.62 | 5.9 |
| live mount, new | 4.48 | 3.97-5.40 | 6.4 |

| A million files with blocks, in 10,000 directories | Time | A rename in the source meanwhile, through a mount: median, slowest 1%, slowest |
|---|---|---|
| no build | | 3.9, 6.1, 12 ms |
| first snapshot | 10.6 s | 16, 62, 81 |
| second | 8.1 | 14, 49, 120 |
| third | 6.4 | 11, 42, 92 |

No writer waits for a lock, but the build is not paced and competes for the cores: each file is a row read and a row written on every replica. Eight steps are on their way at once, with 256 holds in each;
c15dc10 had 32 and 1,024, which would queue 32,000 rows before a writer of one large directory. No other values were measured. Four million files without blocks took 14 s on one metadata node, on the
overloaded cores.

`du` of that million took 0.8 s in the live tree and 2.6 s in the snapshot. A client let 256 neighbouring directories take turns to fetch, since they might share a page, and here a page has eight.
It now goes by the snapshot's own average.

A `find` through a mounted snapshot of 1.2 million files left the mount's process at 390 MB, the client's cache of entries included.

## Not solved

- A mount of the live tree does not serve `/.snapshots`.
- A crowd of cold clients beside the main job has not been measured again. c15dc10 missed the wait bounds there. A page that all users may read is now passed on without being decoded.
- Any user can use up a name for good.
- A tail is held whole, and the layout of a long file is still asked of its home at each open.
