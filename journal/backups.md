# Backups

## The problem

There was no backup. `get -r` copies the bytes, which nobody can do for 300 PB, and a snapshot lives in the same metadata nodes as the tree. But blocks never change, and a node can [keep erased ones](keeping-erased-blocks.md).
What is missing then is the metadata of one instant, somewhere else, and a reader that needs nothing but that and the storage nodes.

## Why it is a backup

1. Every node of a *keeper* region says that it keeps erased blocks. Only then is the instant chosen, and they are asked again at the end.
2. Each record that the instant lists is seen, after the instant, to be held by a keeper: its home has no copy task left for that region, and the registry has no doubt about its volumes.
3. So each block is erased after the instant, if at all. A node's running time is never more than the time that has passed, so it lasts until the instant plus `keep_erased`.

A record that fails step 2 is waited for, and then named. Step 2 is the word of the metadata nodes at the time of the backup. Asking the disks would take up to 14 calls a span, and is what `check` is for.

## The limit

Ten million files with the lengths of the target (median 2 MB, mean 150 MB) take 2.2 GB in a replica's store. Each row has to be decoded, sent and written once. At about a microsecond for each of those steps, on two rows a file,
that is a minute of one core. So two minutes leave room for pacing, but not for a random read of each record: at 100 µs those alone are 1,000 s.

## What was chosen

Only the chosen designs were built, so the others have no figures.

| Question | Options | Choice, and why |
|---|---|---|
| How is a shard read? | The `Inspect` rows of `check`, as the study proposed. A walk with `CopyDir`. Scans at an instant | Scans. `Inspect` lacks a directory's times and attributes, sends the whole history and every layout twice, and shows a version that ends meanwhile on two pages. A walk takes a call for each directory, and its frontier would be the checkpoint |
| How do entries meet their records? | Ask the home for each page of entries. Copy all records, and join when files are wanted. A partitioned join | The join, on `check`'s piles. The first is the random reads above. The second cannot tell that a record is missing, or which files no keeper has, until it is too late |
| The format | One file. A database. Sorted tables, five for each shard | Tables of 64 KiB blocks, with a checksum of each in an index, and of each index in a manifest that is written last. A table that has its name is the checkpoint. `get` of a subtree reads only its blocks. Rows are the cluster's own stored types, which later releases must read anyway |
| The pace | A fixed rate. A rest after each page | Four readers for each replica set, each resting as long as its call took. A busy node is thus asked less often, with no setting |
| Some files are in no keeper | Leave no backup. Finish it, and exit with 1 | Finish it. One scratch directory in another region must not leave an operator with nothing. `verify` fails and names the files, so it is not taken for whole |
| A block has moved | List every disk first. Ask all nodes for each block. Ask when too few are found | The last. Parity hides most moves. What a search finds is tried first for the volume's other spans |
| The instant is pruned during an interruption | Hold it in the cluster. Begin again | Begin again. A hold that outlives its process is one more thing that can fill the disks, and the retention period is a day |

## Measured

The tree is that of `scripts/bench-size BINARY backup --files 10e6`, in 256 shards. The run had three replicas with caches of 300 MB and their stores in memory, an optimised build without LTO, and the main job beside the backup.
Servers, load and backup shared 8 cores of a machine whose other cores were busy. Each row is one run. The waits are the slowest 1%, without the backup and with it.

| Main job | Time | CPU of the command | Its memory | Bytes a file | `stat` | `open` | move | publish |
|---|---|---|---|---|---|---|---|---|
| 10,000 calls a second | 64.7 s | 29.9 s | 275 MB | 186 | 5.2, 4.9 ms | 6.5, 7.4 ms | 22, 22 ms | 15, 14 ms |
| 20,000 | 81.5 s | 32.9 s | 250 MB | 186 | 6.7, 8.6 ms | 8.2, **12.2 ms** | 27, **73 ms** | 24, 36 ms |

At 20,000 the bounds of `open` (10 ms) and of moves (50 ms) were missed. The metadata nodes alone took over four of the eight cores there, and the backup slowed by a quarter, as its pacing should make it. We did not find out
whether the waits were for cores or for the shards' locks. No store was read from a disk: a page then holds its shard while 64 KiB are read, which is a quarter of a page of `check`.

A file that a client has saved also has an inode of 19 bytes, which a preloaded one lacks.

## What went wrong

- The first version let a disk count if it had been heard within three heartbeats, to spare a small backup the wait for one. The simulator killed every keeper just before a backup, and a file there passed as protected. Now a disk counts only if it has been heard since the run began.
- The model test lost a span on one seed, by its own fault. It had destroyed three disks within 1.3 s, since it took the end of a new disk's first check for the end of a repair, and it let files be purged between the repairs.
  Listing the span's blocks before and after each step showed that. The second half is the design's real limit: failures add up once a block is only kept.
- The first run of the benchmark gave 76 bytes a file. Its tree had no layouts: the script had failed to add the lengths to the workload.

## What the tests catch

Each of these was taken out in turn, and a test then failed: the versions that have ended since the instant, the version of a name whose history fills a page, the search of all nodes, the sync of a kept block before its erasure, and the digest's check of a block that replaces a kept one.

## What is left

- Every backup is whole: about 400 GB for 2 billion files. Nothing was measured beyond 10 million.
- A snapshot is copied whole, though most of it is in the live tree too.
- History, quotas and policies are not in it, and nothing puts a backup's metadata back in place. Recovery copies the bytes.
- A majority that is restored from older disks while a backup runs is not noticed, though a promotion is.
