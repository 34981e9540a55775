# 993: with one old disk and one that lagged, a cut-off region denies its last write (open)

**Showed.** In the simulator, the west has no storage nodes, or they are down, and so is one of its three metadata nodes. The other two answer a write. At once the region is cut off and loses power,
and one of those two returns with an older disk. With all three running, the write is denied until the primary is back, though one disk has it. Unlike in [886](886-a-rollback-without-witnesses.md), only one disk was rolled back.

**Cause.** A region that goes by its disks takes the time that most of a set have reached (`tide/mark.rs`), or a later floor. The one current disk speaks only through its floor, which is stored up to 200 ms after the answer.

**What to try.** No fix has been tried. One is to take the time that any replica of each set has reached. But after every power cut in a cut, the replicas that are a moment behind would then serve no read until the cut ends.
Another is to hold an answer that most storage nodes have not [witnessed](881-the-last-second-of-a-region.md) until most of a set have stored their floors.

**Test.** `one_current_disk_is_enough_for_a_write_that_no_storage_node_has_heard_of`, which is expected to fail. `storage_nodes_cannot_speak_for_a_dead_metadata_node` met this bug or not by the timing of its seeds. In the west it now waits for the floor.
