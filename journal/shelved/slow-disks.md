# Spinning disks

**Verdict.** To be ported with changes. The limit for whole copies must be a setting, and probes must not wait for the disk's arm.

What follows describes commit `c15dc10`, not today's code.

## The problem

Every rate so far came from the servers' memory. The user's bytes are on disks that seek about 100 times a second, and at 10+4 the median file of 2 MB was on ten of them.

## How it was measured

Sixteen storage nodes on virtual machines of one core, each with one ext4 disk that the host capped at 100 operations and 150 MB a second. Five more machines kept 100 calls in flight. Operations are
counted by the guest's kernel. Each figure is **one run** of 20 s, or 4 to 6 s for files of 2 MB, of an optimised build without LTO. No answer was wrong in any run that is shown.

The cap is not a disk. It charges each request of about 0.7 MB as a seek, even if it follows the last. So `dd` read files of 4 MiB at only 68 MB/s, in 5.7 operations each. With `O_DIRECT` into huge
pages it was 139 MB/s, in 1.15. We did not build that: it would give up the page cache, and on a real disk those requests would not seek.

## The layout

The first trees had 22 GB, about three times what the nodes could cache.

| A span is kept as three copies up to | 640 KiB, as before | **4 MiB** | 16 MiB |
|---|---|---|---|
| `bulk.toml`, MB/s read | 1,843 | 2,119 | 2,020 |
| the same while readers chose a copy at random | 1,652 | 1,433 | 1,236 |
| files of 2 MB read a second; disk operations for each | 207; 7.5 | 1,045; 0.9 | |
| files of 2 MB saved a second; disk operations for each | 172; 8 | 57; 25 | |
| room for a file of 2 MB | 1.4 | 3 | 3 |
| disks asked for it when one is dead | 10 | 1 | 1 |
| more room in all, by arithmetic, if sizes are log-normal with the user's median and mean | | 0.4% | 1.9% |

Some of the reads of 2 MB came from memory, and with copies the disks were only half busy. The two rows for `bulk.toml` also differ in 200 MB of memory for each node, and in that reads stopped writing the time of access.

**4 MiB was chosen**, where most of a cluster's room is on spinning disks. The user reads fifty bytes for each that is written. The price is in writing: each copy gets a file and its syncs, where
ten short blocks shared theirs. Someone whose bytes are all in files of 2 MB pays twice the room. Three copies outlast two failures, which is P1, but 10+4 outlasted four. On flash nothing changes, and
neither does it for a directory that is set to `flash`. Long runs were there already: a full block is 4 MiB.

The wrong guess was that fewer seeks must be faster. At first the copies lost, since readers spread over all three, and each was read from its disk and took its node's memory. They now agree on one, unless
its node is slow.

On a tree of 47 GB, 3.4 times the free memory, users read 2,312 MB/s. Of that 1,400 came from the disks, which were at their cap of operations: **58% of 150 MB/s each, against an aim of 70%**, and more than `dd` got. A
fifth of the operations were writes, for 1% of the bytes.

Two things did not help, tried together: telling the kernel not to read ahead of short reads, and advancing a disk's generation only every 5 s. The rate fell to 1,857.

## Rebuilding and scrubbing

A node that rebuilt used to rest for nine times as long as each block took, but a second at most. On full disks that limits nothing, and the ten disks that are read had no say. Now each spinning disk gives such work an eighth
of its time while users want it, by a model of 10 ms and 150 MB/s, and all of it otherwise. A volume that one more failure would cost data still does not wait.

| On the tree of 47 GB | MB/s read | |
|---|---|---|
| all well | 2,312 | |
| one of the 16 disks dead | 1,851 | 80% |
| and being rebuilt, at 7.8 MB/s | 1,450 | 63% |
| and every disk scrubbed without a pause | 1,206 | **52%, against an aim of 80%** |

So the aim is missed. Here every disk takes part in the rebuild, and the dead disk alone costs a fifth. The cap also charges a block half as much again as the model does, a rebuilt block's syncs are not counted, and what is
scrubbed pushes users' files out of memory. We did not separate these. The old rule was run once, and gave 23%, but its nodes were short of memory, and in later runs of that cluster they stalled under either rule.
A storage node with one disk took 350 to 800 MB.

**A disk of 20 TB**, by arithmetic. Its 16 TB are in 86 volumes, and in a large region each is rebuilt from disks of its own. Each disk above gave the rebuild 5 MB/s, which makes **10 hours** if users keep all disks full. If they leave them idle it is 27 MB/s and 2 hours.
Of 26,000 disks 4% take part, so users as a whole should hardly notice.

The scrub reads each block twice, once for its disk and once to audit its span. For a disk of 16 TB in 14 days that is a quarter of its time, so it falls behind on disks that users keep full. `status` shows its age.
