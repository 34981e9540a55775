# 881: a cut-off region that is rolled back by a second or two shows an older tree (open)

**Showed.** In the simulator, the west saves a directory, is cut off at once, and all its metadata nodes reboot with disks from just before the save. They deny the directory until the primary is back.

**Cause.** The region's storage nodes are [its witnesses](113-region-rolled-back-in-a-cut.md), but they hear of the tide mark once a second and store it once a second. A region without storage nodes has no witness at all.

**Why it is not fixed.** If no storage node has stored a mark beyond the disks, every machine sees what it would see had the power gone just before the save, and then reads must go on (P5). So a witness would have to sync the mark before each write from that region is answered.
Those writes would then wait for the disks of most storage nodes, and fail without them, though they store no block there. We did not build that. A bound that the witnesses store *ahead* of the mark does not help: after any power cut the disks would be behind it.

**Test.** `witnesses::and_that_of_the_last_moment`, which is expected to fail.
