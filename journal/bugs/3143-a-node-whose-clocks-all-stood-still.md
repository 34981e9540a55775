# 3143: a node on which every clock stood still serves an old read

**Found by** the author of the fix of [1824](1824-a-node-whose-clock-stood-still-served-an-old-read.md).

**Showed.** A node outside the primary was paused with both of its clocks. When it woke it denied a file that had been saved in its region meanwhile. That lasts until it reads its peers' next gossip, or its lease ends.

**Cause.** It reads under a lease, and nothing on such a machine shows that time has passed. To the node, that run is the same as one with no pause, until a message from a peer arrives. So no lease can mend this.

**Open.** The only fix is to ask a majority of the set after each read arrives, as the primary does. That costs every read outside the primary a round trip, and has not been built.

**Test.** `node-whose-clocks-all-stood-still-serves-an-old-read.py` is expected to fail.
