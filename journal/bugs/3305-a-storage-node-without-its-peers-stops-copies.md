# 3305: a storage node that has lost all of its region's storage nodes stopped copies

**Found by** a tester of the core. It is what the fix of [3005](3005-a-cut-between-two-storage-nodes-stopped-copies.md) left.

**Showed.** One storage node of the west lost its links to the other four, and kept those to the metadata nodes. `sync --contents` said "retry" for as long as that lasted, and `status` said OK. Nothing was lost.

**Cause.** A span is stored by one courier, which must reach every disk of that span. None did. The registry heard the node, so it replaced none of its disks.

**Fix.** Once three couriers have failed, and the node that wants the copy cannot reach one of the span's disks either, each disk's node is asked to get its own block from abroad (`maintenance/src/detour.rs`).
A node that cannot be reached is asked by way of a storage node abroad. Nothing crosses until all have answered, and all are asked again at the end, as after any copy.
The node abroad gains no right: it could always ask for a copy, and the disk's node checks the block's place and its digest itself.

**Options that lost,** neither of which was built.
- *The registry learns that most of a node's peers miss it, and treats it as silent.* That takes a new failure detector, whose false verdicts under load would rebuild healthy disks.
- *The node stops its own heartbeats when it reaches no neighbour.* If a firewall parts all storage nodes from each other, all would do so, and a region that serves its clients would count as dead.

**Cost.** The blocks that are got this way cross the link by themselves: up to three times a file's bytes for copies, and 1.5 for coded spans. That node's blocks of purged files wait for its sweep, and `status` does not name the cut.

**Tests.** `3305-storage-node-cut-from-its-peers-stops-copies.py`, and `copies_go_on_while_a_node_has_lost_all_of_its_neighbours` in the simulator.
