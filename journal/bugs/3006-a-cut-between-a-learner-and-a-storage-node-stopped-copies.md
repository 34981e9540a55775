# 3006: one cut link between a metadata node and a storage node stopped copies

**Found by** a tester of the core.

**Showed.** `sync --contents` failed while the link was cut, and `status` said OK.

**Cause.** A storage node takes the list of silent nodes from the one replica of the registry that it follows, and does not call those. The leader still heard the node, and so replaced none of its disks.

**Fix.** When a local node has been on that list for 3 s, the region's other replicas are asked, and it counts as silent only if none of them hears it.

**Options that lost.** Neither was built. Asking at every poll would multiply the registry's calls for good, since some node of a large region is always dead. Trusting one's own connection to the node would keep its shards from being taken over when it is cut from all metadata nodes.

**Cost.** One call to each replica every 3 s while a node is silent. Copies wait up to 6 s at the start of such a cut.

**Test.** `3006-one-cut-between-a-learner-and-a-storage-node-stops-copies.py`.
