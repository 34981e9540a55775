# 3440: a stopped reader whose node is dead loses its open file

**Found by** a fixer of the mount, who staged the case that the fix of [2841](2841-a-reader-stopped-at-once-loses-a-short-file.md) leaves.

**How it shows.** A mount has a file open and is stopped. One of three metadata nodes dies, and the file is removed. If both stay so for longer than the retention period, the file may be purged, and `read` gives `EIO` once the mount goes on. In three runs that hit 11 of 24 mounts.

**Cause.** A client names its open files to one node, which pins them while the client is silent. Nobody else has that list.

**Open, and nothing was built.** To name the files to a majority of nodes would mend it, at two more calls for each open, and with a change to how a restarted node learns that a list is outdated. To purge nothing while any node is down would let one dead machine fill the cluster.

**Test.** `3440-stopped-reader-whose-node-is-dead-loses-its-file.py`, which is expected to fail.
