# 2874: `admin remove` let go of a node that a lost region had added

**Found by** reading the other `admin` commands for the cause of 2761.

**Showed.** For a node that was added after the cut, `remove` said "can be switched off" while its region was still lost. Its disks may have blocks of the writes that are yet to be exported.

**Cause.** The survivors' map never had the node, so it passed for one that an earlier run had removed.

**Fix.** If the node's file is still there, the region that it names must not be lost.

**Options that lost.** Telling by the epoch in the node's id: it does not say on which side of the cut the node was added.

**Cost.** A `remove` that was killed before it deleted the file, in a region that is then lost, waits for the rejoin or the retirement.

**Tests.** `2874-remove-lets-go-of-a-node-that-a-lost-region-added.py`.
