# What the safety fixes cost

## The problem

The fixes since `62114e1` changed hot paths, and each was timed on a busy machine or not at all. So we ran the old and the new in turn.
[performance.md](measurements/performance.md#what-the-safety-fixes-cost) has the ratios. This is why some fell by a tenth or more.

## The causes

We took one profile of each operation at `62114e1` and one at `3fb278d`, with `perf record -a -e cpu-clock` for 4 s of `scripts/bench`, and compared the time that each function takes
for one call. The host took up to half of the cores' time during all but `lookup`'s, and the rates were a third to a half of the usual. So these show **which** functions grew, and only roughly by how much.
We did not bisect.

**`write`, 28% slower: [the cross-checksum](one-text-for-a-span.md).** For a file of 2 MB, over the client and the nodes, BLAKE3 added 2.4 ms, multiplying for the fingerprints 2.1 ms, and
building the tables for that multiplication 1.0 ms. That is 22% of the new profile. Each of the 14 nodes builds the tables again for each round, since the coefficients are drawn for each span.
The library used its AVX2 code on this processor. With GFNI, by reading, a table is one lookup.

**A publish of 4 KiB through a mount, 22% slower for one process: the claim.** The benchmark opens with `O_EXCL`, which now [claims the name](file-versions-on-a-mount.md) in the log.
With the flag taken out the new code gained about 40%, and the old nothing. The machine slowed down during the old code's third run, so compare along the rows only.

| Publishes a second, one process | with `O_EXCL` | without |
|---|---|---|
| `62114e1`, 4 KiB | 373, 398, 309 | 393, 388, 293 |
| `3fb278d`, 4 KiB | 227, 233, 238 | 317, 339, 310 |
| `62114e1`, 2 MB | 143, 142, 119 | 150, 139, 113 |
| `3fb278d`, 2 MB | 74, 80, 83 | 84, 88, 90 |

**A publish of 2 MB, 37% slower for one process.** It takes 3.9 ms longer, and the claim is about 1 ms of that. We put the rest down to the cross-checksum, which the writer computes before it
sends a block and each node checks before it answers. The mount was not profiled.

**`lookup`, `create` and the moves, up to 15% slower: no one cause.** Part of it is probably noise, since the quietest round showed 2 to 10%. The rest is spread out:

| | Of a call's processor time | What grew | Why, by reading |
|---|---|---|---|
| `lookup` | 15 µs | `memmove`, from 0.2 to 0.9 µs; decoding, by 0.3 | an entry has a date, an inode number, a tail and extended attributes, and is moved by value |
| `create` | 270 µs | the store by 4, decoding by 4, the tree's rules by 4, `memmove` by 3 | the same, and stored outcomes now vary in length, so a page is walked to find one |
| `move` | 480 µs | the store and its memtable by 15, `memmove` by 6, hash maps by 6, decoding by 4 | the same, and [history has an index](history-and-listings.md), which is one more row for each move |

## What we chose

To change nothing. The two large costs each buy a promise: one text for a span, and one winner of an exclusive create. These were not tried:

- A constant table for each of the 256 coefficients would save up to 4% of `write`'s processor time, where there is no GFNI. The erasure code's library builds them, so it belongs there.
- Putting a file's rare fields behind one pointer might win back up to 4% of a lookup. We did not find which copy grew.

Both gains are smaller than the spread of these runs, so a quieter machine must come first.
