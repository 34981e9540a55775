# 3306: a storage node that had lost all of its region's metadata nodes stopped copies

**Found by** a tester of the core. It is what the fix of [3006](3006-a-cut-between-a-learner-and-a-storage-node-stopped-copies.md) left.

**Showed.** One storage node of the west lost its links to the west's three metadata nodes, and kept all others. `sync --contents` failed for as long as that lasted, and nothing was rebuilt. The node's death was ridden out.

**Cause.** No replica of the registry in the west heard the node, so its peers did not call it, and no span that has a block there could be stored whole. The registry's leader, in the primary, did hear it, and so replaced none of its disks.

**Fix.** The appeal about a silent local node now goes on to the primary's replicas. A node that only they hear is *stranded*: its peers go on using its disks, but it gets no shard's chores and is no span's courier.

**The option that lost** was not built. The node could stop its heartbeats to the primary, and be replaced like a dead one. But it cannot tell its own cut from the death of those metadata nodes, and then all of the region's disks would be taken for silent abroad.

**Cost.** While a node is silent, each of its peers makes one more call to each of the primary's replicas every 3 s. `status` still calls a stranded node's volumes short of a disk.

**Test.** `3306-storage-node-cut-from-its-regions-metadata-stops-copies.py`.
