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

Sorting on disk would need no memory, but room on a disk and much more code. Checking a slice of the ids at a time would
read every row once for each slice.

## Limits

- Directories are held whole, at a few hundred bytes each. Two billion files need a machine with some 170 GB, one region
  at a time.
- An entry and a record that differ pass if their CRC32Cs are the same. The first version compared them exactly.
- Of the files in a directory that does not exist, only the first is reported.
