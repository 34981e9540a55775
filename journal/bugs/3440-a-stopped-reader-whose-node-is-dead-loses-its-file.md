# 3440: a stopped reader whose node is dead loses its open file

**Found by** a fixer of the mount, who staged the case that the fix of [2841](2841-a-reader-stopped-at-once-loses-a-short-file.md) leaves.

**How it shows.** A mount has a file open and is stopped. One of three metadata nodes dies, and the file is removed. If both stay so for longer than the retention period, the file may be purged, and `read` gives `EIO` once the mount goes on. In three runs that hit 11 of 24 mounts.

**Cause.** A client names its open files to one node, which pins them while the client is silent. Nobody else has that list.

**Fix.** The list goes to a majority of one replica set (`client/src/open_files.rs`), so a holder is alive for as long as that set serves. The last holders are asked first, and then nodes that need no dial.
While an open waits, a further node is asked after 30 ms without an answer. Each list has a higher serial than the last, and a node ignores a lower one. So the empty list that clears a former holder can be sent in the background, where a node that hangs holds up no open.
An open waits up to 250 ms, where it waited 60: the second holder may need a dial.

**Options that lost.** None was built. To purge nothing while any node is down would let one dead machine fill the cluster. To send the list to the whole set needs no choice of holders, but gives every node a connection from every client. A majority of any nodes of the region could be lost to one failure in each of two sets, which the cluster otherwise outlasts.

**Cost.** With three voters, an open on a mount or in Python sends two calls side by side, where it sent one.

**Left.** A client that is stopped before any majority could answer has only the retention period.

**Test.** `3440-stopped-reader-whose-node-is-dead-loses-its-file.py`.
