# 3305: a storage node that has lost all of its region's storage nodes stops copies

**Found by** a tester of the core. It is what the fix of [3005](3005-a-cut-between-two-storage-nodes-stopped-copies.md) left.

**Shows.** One storage node of the west loses its links to the other four, and keeps those to the metadata nodes. `sync --contents` says "retry" for as long as that lasts, and `status` says OK. Nothing is lost, and the copies are made once the links are back or the node is stopped.

**Cause.** A span is stored by one courier, which must reach every disk of that span. None does now. The registry hears the node, so it replaces none of its disks.

**Open, and nothing was built.** The registry would have to learn that most of a node's peers miss it, and then treat it as silent. Storage nodes do not probe each other today, so that takes a new failure detector and a new field in their heartbeats.
A false verdict of such a detector under load would rebuild healthy disks, so it would need testing under load.

**Test.** `3305-storage-node-cut-from-its-peers-stops-copies.py` is expected to fail.
