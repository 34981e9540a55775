# `sendfile` missed appends while one node was paused

**Found by** the review of f470ff93.

**Cause.** A mount hears of appends to quiet files by a long poll. A paused node looks like one with nothing to tell, until its connection is given up after 6 s.

**Fix.** The poll waits at two nodes of the replica set. That also covers a node that is cut off only from its peers.

**The option that lost.** Probing the one node often enough to notice within a second would have each idle mount send several requests a second.

**Cost.** Twice as many waiting calls.

**Test.** `1937-sendfile-misses-appends-while-one-node-is-paused.py`.
