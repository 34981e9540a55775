# 3143: a node on which every clock stood still served an old read

**Found by** the author of the fix of [1824](1824-a-node-whose-clock-stood-still-served-an-old-read.md).

**Showed.** A node outside the primary was paused with both of its clocks. When it woke it denied a file that had been saved in its region meanwhile. That lasts until it reads its peers' next gossip, or its lease ends.

**Cause.** It reads under a lease, and nothing on such a machine shows that time has passed. To the node, that run is the same as one with no pause, until a message from a peer arrives. So no lease can mend this.

**Fix.** A read of the latest state now waits for a poll of the node's replica set that began after the read arrived, and goes by the highest tide mark of a majority. A write is answered only once most of every set have a mark that covers it,
so no clock is involved. One poll serves all the reads that came before it. The poll that new clients already had is the same one now. A peer of 0.2.0 is asked by its older, longer call.

The leases stay. Nodes of 0.2.0 read by them, and a node without one turns a read away at once, where it would otherwise wait for a poll that fails.

**Cost.** Each read of the latest state outside the primary takes one more round trip within its region, or two if a poll is under way. A read in the primary has always paid that. A tester measured lookups in the west on a busy machine, two runs each. One at a time, they fell from 24,000 and 31,000 a second to 2,100 and 3,200. With 512 at once, they fell from 163,000 and 201,000 to 114,000 and 92,000. Reads at a given time, and of layouts and bytes, pay nothing.

**Test.** `3143-node-whose-clocks-all-stood-still-serves-an-old-read.py`.
