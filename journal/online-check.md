# Checking a cluster while it changes

## The problem

`tidewater check` must say that each file is reachable exactly once, while thousands are being moved. Walking the tree
finds only what is reachable, so it cannot see an orphan; and reading each shard's newest state shows a moved file twice
or not at all.

## What we do

It reads the raw rows of every shard, live ones before ended ones, and keeps the versions whose lifetime covers one
instant. That is the same cut that other regions read at, so the tree's checks are exact. Records, the coordinator's
parents and blocks have no history, and can disagree with that instant for a moment. For those it makes a second pass,
and reports only what both passes found.

Against that: holding still with a lock (not online), or giving records a history too (a cost on every save, for the
sake of a rare command).

## What went wrong

- A stranded intent that was its shard's last entry went unseen, since safe time then equals log time. The test that
  plants one passed once by luck, and failed the next time. The page now says when its oldest intent was logged.
- The test that plants wrong parity failed because the scrub had mended it first, with a period of 1,000 days. In a new
  cluster the clock counts from zero until most voters are heard; a keeper had read it then, saw 57 years pass, and
  scrubbed everything. A client would likewise have dated its first request in 1970. Nodes now refuse to tell the time
  until it is set.

## Memory

The first version held every entry and record. Measured on a dev cluster of one region, a fifth of its files with blocks
and 38 files to a directory, as the peak resident size of `tidewater check` on a busy machine:

| Files | Every row kept | Notes in growing vectors | Notes in sheaves (kept) |
|---|---|---|---|
| 500,150 | 424 MiB | 168 MiB | |
| 2,000,377 | 1,514 MiB | 288 MiB | 263 MiB |
| 2,000,377, `--tree-only` | | 229 MiB | 171 MiB |

So a further file took 760 bytes, which is 76 GB for 100 million. Now the first pass keeps a note of 21 bytes for each
row that mentions a file: its id, and a checksum of what its entry and its record must agree on. Sorted, a file's notes
must add up, and those that do not make it a *suspect*. The second pass, which was there already, keeps the suspects
whole and says what is wrong with them. Blocks are visited as their records go by. A further file took 84 bytes in the
middle column, directories included; the last column wastes less, but was measured at one size only. By arithmetic, 100
million files take under 9 GB for each region, and regions are checked at once. That size has not been run.

## Bounded memory, progress and checkpoints

That still came to about 100 GB at two billion files, and a week with blocks, and any error lost all of it.

| Option | Against |
|---|---|
| Check a slice of the ids at a time | Every row is read once for each slice |
| An invertible Bloom filter, in which entries and records cancel | Fixed memory and no disk, but it finds only what fails to cancel. A tiny file that is listed twice has no record to cancel against |
| Ask each file's home about it | A random read for each file, and it cannot find a record that nothing lists |
| **Deal the notes into 1,024 piles in a local file, and judge one pile at a time** | About 50 bytes of disk for each file |

Only the last was built. Notes on directories and tails go to piles too, by their ids. Reachability is the one question that no pile can answer, but a leaf cannot be in a cycle, so only the parents of
directories that have subdirectories are held, at 16 bytes each. Paths are worked out at the end, for the problems alone.

A pile is a chain of chunks in one file, so a checkpoint is one sync, with the last chunk of each pile and each shard's next page: under 30 kB. Blocks used to be visited as their records went by. That tied a week of
visits to one instant, which retention would have pruned after a day. They now have a stage of their own, at the price of reading the rows twice.

Checkpoints need `--state`. A check that went on by itself from last month's would call shards sound that it had not looked at since.

`check --tree-only` of one metadata node, with files of one byte, 40 to a directory. Single runs on an overloaded machine, so only the memory and the CPU time mean much:

| Files | Before: peak memory, CPU time | Now |
|---|---|---|
| 1,000,000 | 151 MiB, 0.8 s | 162 MiB, 0.8 s |
| 4,000,000 | 253 MiB, 2.2 s | 209 MiB, 3.0 s |
| 7,250,351 | 356 MiB, 4.5 s | 232 MiB, 7.8 s |

What still grows there is the piles' buffers, which stop at 32 KiB each. By arithmetic, two billion files in 50 million directories take under 1 GB for each region: the buffers, a pile of 85 MB, and the parents. That size has not been run.
Killed twice, after 5.5 s each time, the check of four million went on from its checkpoints and gave the same counts.

## Limits

- One process reads all rows, at about a million files for each second of its CPU time. The servers do no part of the judging.
- At most a million files get a closer look. Beyond that the check reports `too-many`.
- The judging of the piles, and the walk through one snapshot, have no checkpoints of their own.
- An entry and a record that differ pass if their CRC32Cs are the same. The first version compared them exactly.
- Of the files in a directory that does not exist, only the first is reported, and likewise of its subdirectories.
