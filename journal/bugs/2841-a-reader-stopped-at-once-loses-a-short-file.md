# 2841: a reader stopped at once loses a short file

**Found by.** The author of the fix of [1943](1943-a-stopped-reader-lost-its-open-file.md), which leaves it.

**Showed.** A client that is stopped within half a second of opening a file of under 1 MiB, for a retention period, gets `EIO`.

**Cause.** It has not yet named that file to any node.

**Open.** No fix has been built for it.

**Test.** `reader-stopped-at-once-loses-a-short-file.py`.
