# 881: a cut-off region that is rolled back by a second or two shows an older tree (open)

**Showed.** In the simulator, the west saves a directory, is cut off at once, and all its metadata nodes reboot with disks from just before the save. They deny the directory until the primary is back.

**Cause.** The region's storage nodes are [its witnesses](113-region-rolled-back-in-a-cut.md), but they hear of the tide mark once a second and store it once a second. A region without storage nodes has no witness at all.

**Why it is not fixed.** If no storage node has stored a mark beyond the disks, every machine sees what it would see had the power gone just before the save, and then reads must go on (P5). So a witness would have to sync the mark before each write from that region is answered.
A bound that the witnesses store *ahead* of the mark does not help: after any power cut the disks would be behind it.

**An attempt, not yet in.** Before a node answers a write or a `sync`, it tells the region's storage nodes the visible mark with `TellWitness`, in one round for all who wait. It waits until most have stored it, or for half a second, since a write needs no storage node.
With that the test passes, and so do the simulator's other scenarios. It puts two syncs of every storage disk on the path of each write from another region, and has not been run on real processes. A region whose storage nodes are absent, mostly down or slow would still show the bug.

**Test.** `witnesses::and_that_of_the_last_moment`, which is expected to fail.
