# 993: with one old disk and one that lagged, a cut-off region denied its last write

**Showed.** In the simulator, the west has no storage nodes, or they are down, and so is one of its three metadata nodes. The other two answer a write. At once the region is cut off and loses power,
and one of those two returns with an older disk. With all three running, the write was denied until the primary was back, though one disk had it. Unlike in [886](886-a-rollback-without-witnesses.md), only one disk was rolled back.

**Cause.** A region that goes by its disks takes the time that most of a set have reached (`tide/mark.rs`), or a later floor. The one current disk speaks only through its floor, which was stored up to 200 ms after the answer.

**Fix.** A write or `sync` that most storage nodes have not [witnessed](881-the-last-second-of-a-region.md) is answered only once most of every set have stored a floor that covers it (`tide/floor.rs`).
If they have not within 3 s, the client asks again.

**Why it is right.** Nodes that go by their disks have heard all of some set. Most of that set had stored the floor, so one has it unless most disks are old. A floor is a visible mark, which most replicas of every set
had on their disks, so after a mere power cut most of them still read.

**Not chosen.** Taking the time that any one replica of each set has reached would need no wait. But after every power cut in a cut, one replica of each set would then serve all reads, and none if it died.

**Test.** `one_current_disk_is_enough_for_a_write_that_no_storage_node_has_heard_of`. `storage_nodes_cannot_speak_for_a_dead_metadata_node` no longer waits for the floor.

**Cost.** Only while most of a region's storage nodes are down, or if it has none: its writes wait for one more round trip inside the region and a sync of the store. Metadata nodes there now take `TellWitness`. No format changed.
