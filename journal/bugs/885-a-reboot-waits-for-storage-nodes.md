# 885: after a reboot, metadata nodes could wait for half of their region's storage nodes

**Since reversed** in the primary, by [3124](3124-a-rollback-that-no-witness-in-reach-remembers.md).

**Fix.** No metadata node waits for a storage node any more. In the primary [no quorum of them is needed](../durable-mark.md), so a reboot beside a dead voter is [521](521-a-death-and-a-reboot.md),
which five voters or `--trust-marks` end. A cut-off region asks those in reach, and waits for no quorum of them.

**Test.** The script of 521, whose storage nodes are down, and `simulated/reboots.rs` and `cut_off_regions.rs`.

## What we thought while it was open

**Showed.** In the simulator, with two storage nodes of three down:

- A voter has been dead for long and is suspended. The other two reboot, and take no write until a second storage node is up or an operator vouches. So it is if only one of them reboots.
- A region is cut off, and all its metadata nodes reboot. They answer no read until the same.

**Cause.** These are the prices of [880](880-witnesses-of-a-replica-set.md) and [113](113-region-rolled-back-in-a-cut.md). Before those fixes both went on at once.

**Why both cannot be had.** Call the voters A, B and C, of which C is suspended at a moment *t*, and compare two runs.

1. A dies at *t*. An operator vouches for B and C, most storage nodes are told, and B and C confirm a write. Then C and the storage nodes that were told go down, A returns, and B reboots with its disk of *t*.
2. A, B and those storage nodes lose power at *t*. A and B return with their own disks.

A and B have the same disks in both runs, and hear the same from all in reach. If they serve in the second run, one old disk loses a confirmed write in the first. No timeout helps, since either run can last for any time. Lost data ranks above a wait,
so they wait. For a cut-off region take the first run of 113 with its witnesses down, and a plain power cut: to read in the one is to give a wrong answer in the other.

In general, the storage nodes that suffice for a reboot must include one of any that suffice to be told. Half and most are the even split. To need only one for the reboot, `vouch` and every write outside the primary would have to reach all,
and a single dead storage node would bring [606](606-vouch-past-a-suspension.md) and [886](886-a-rollback-without-witnesses.md) back. Other regions cannot stand in, since they may be cut off from either run.

A region with most of its storage nodes down can seldom serve contents. What is lost is its names and its files of up to 1 KiB, and in the primary also the writes of other regions.

Since [1390](1390-a-set-restored-whole-served-its-old-tree.md) a survey after most voters have rebooted waits for its calls to the storage nodes to end, which takes up to 5 s, but for no number of answers.
