# 881: a cut-off region that was rolled back by a second or two showed an older tree

**Showed.** The west saves a file and is cut off at once. All its metadata nodes reboot with disks from just before the save. They denied the file until the primary was back.

**Cause.** The region's storage nodes are [its witnesses](113-region-rolled-back-in-a-cut.md), but they heard of the tide mark once a second and stored it once a second.

**Fix.** Before a node outside the primary answers a write or a `sync`, it tells the region's storage nodes the visible mark (`metadata/tide/testimony.rs`). It waits until most have stored that, or else until the call to each has ended.
So it waits for slow nodes, up to the 5 s that any call between nodes gets, and for one that falls silent 1.5 s. One call speaks for all answers that wait, and a storage node gets one at a time and syncs one disk for it.

**Why it is right.** Nodes that go by their disks have heard half of the storage nodes since their start, and so one of any majority. That one has a mark beyond the write, and they read at no lower mark.
A mark is told only once it is visible, when most replicas of every set have it on their disks. So sound disks are never behind it, and a cut-off region still reads after a power cut (P5).

**Not covered.** Writes that were answered while most storage nodes were down outlast [only a minority](993-one-old-disk-and-one-that-lags.md) of old disks: [886](886-a-rollback-without-witnesses.md). A write of *another* region that a client here has only read is stored within two seconds, as before. A rollback can hide that
from new clients, which breaks no promise: the region lags, and the client that saw it is told to retry.

**Test.** `881-region-rolled-back-right-after-a-write.py`, and in `simulated/witnesses.rs` `and_that_of_the_last_moment` and those after it.

**Cost.** A write or `sync` outside the primary waits for one more round trip inside its region and for the syncs of a file and its directory on most storage nodes. While such writes go on, every storage node there is kept syncing one disk or
another. If most of them fall silent, the first writes wait 1.5 s longer. No format changed.

**Failed attempt.** The first version gave the storage nodes half a second. With disks that take 0.7 s it answered without them, and the file was denied (`also_if_the_storage_nodes_are_slow_or_one_is_down`).

## Replaced

The cost was too high, and [the metadata nodes' own marks](../marks-in-other-regions.md) now do this. The script is unchanged, and the simulator's tests are in `simulated/cut_off_regions.rs`.
