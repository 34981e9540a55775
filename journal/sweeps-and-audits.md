# Sweeps and audits that do not start over

## The problem

A study restarted one storage node whose disk had a block each of many 10 GB files. For each block the home shard sent the file's whole layout: 6.7 KB, and 0.8 to 0.9 reads of its disk. That happened in every scrub, and after every start, since the sweep's progress was only in memory.
At 100 µs a read, four of ten restarts took the slowest 1% of cached `stat`s from 0.6 ms to over a second. For real disks the study put one restart at 60 to 80 million lookups.

By reading, the audit after a power cut ran on one node and began again after any error. `check --contents` and `retire-region` read every byte into one process.

**The limit** for a restart is to ask only about blocks that have come of age since the last sweep. For a scrub it is one bit for each block, unless the join is turned round.

## The sweep

- **It asks about spans** (`AreNamed`), and gets two bytes for each. The answer no longer grows with the file, and the handler waits for its disk without holding a thread. The shard still reads and decodes the file's record.
- **Each disk stores its mark**, as the name of an empty file beside the epochs. A file of its own at the top would have made earlier programs refuse the disk as having strays, and could not be written on a full one.
  The mark is stored only once it spares 256 questions, so an idle disk does not change under whoever copies it. A rollback clears it. Erasing still takes a logged decision, so a wrong mark can only leave a block to the scrub.
- **It is paced** to 500,000 spans a second for a region, and 400 to 10,000 for a node. The target's new files and scrubs need 205,000, by calculation. Resting for nine times as long as each call took would have needed no number, but calls are split over 256 shards, so a small cluster would have swept over a hundred times as slowly.

In the simulator a restart of a node with 300 swept blocks now makes no such call, and made 63 without the mark. The gate's million blocks on real processes were not run.

**Not built:** sums of hashes by volume and range of birth, by which a scrub would ask only about ranges that differ. Purges make most ranges differ, and the pace already bounds the load.
Each sweep also still asks whether its *young* files are fenced, four times in their first day and without a pace. At the target that is about 560,000 questions a second, and it is the next thing to remove.

## The audit

What is reported is still decided by one node. Others only *sift*: they go through a long shard's records for 4 s, and name the spans that they did not find whole.

The obvious design had each node audit its shards and return its findings. But an audit calls a span lost when too few of its disks answer, so any one of 1,100 nodes with a bad link could have reported false losses. A sifter that is cut off only returns more work.

The deciding node keeps a bookmark for each shard, as long as it has found nothing there and the list of suspicions is the same. Any later loss changes that list, so going on is as good as one slow audit.
In the simulator an audit of 3,081 blocks that was stopped for 20 s asked for 6,180 without bookmarks, and for under 4,200 with them.
The bookmarks are in memory. Logging them would save an audit from the death of that one node, at the price of a table in the registry. The gate, ten times as fast on 16 nodes with 10 million files, was not measured.

## `check --contents` and `retire-region`

Each disk's node verifies its own block against the span's digest (`VerifyBlock`), and returns the CRC of the file's bytes in it. The command adds those up to the span's CRC. That the parity agrees follows from the digest.

- *One node reads and checks the whole span.* That moves every byte through the region, and one node in the wrong hands could vouch for the others' blocks.
- *Rely on the last scrub.* A copy that has rotted since would count, which is bug 103.

A node is now taken at its word for its own block. It could always have erased that block just after the check. One command still makes a call for each block, 512 spans at a time.
