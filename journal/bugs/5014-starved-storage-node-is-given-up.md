# 5014: a starved storage node is given up

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a, in [herds](../herds.md).

**Shows.** 500 readers of 40 MB shared eight cores with the simulator's suites, on a machine that was short of memory. The file crossed the link 8.8 times, and the logs of another run have repairs that look for successors (Q2).

**Cause.** Not traced. A node that starves for long counts as silent: nobody borrows from its courier, and after `repair_grace` the registry replaces its disks.

**Fix left to try.** Tell a late heartbeat from none, and give up no disk while many nodes of a region are late together.

**Test.** `5014-starved-storage-node-is-given-up.py` is expected to fail. It has not shown the bug: a node that runs for a moment every three seconds keeps its volumes. The same check does fail for a node that is paused throughout.
