# 3503: a whole output could never be moved

**Found by** a tester of the attempt to fix [3161](3161-a-mv-elsewhere-publishes-a-cut-off-stream.md), which caused it. No release has had it.

**How it showed.** A job had printed everything, and that was saved. Its region was cut off, it closed its output with success, and its mount was unmounted in good order. After the cut, a `mv` of the output gave `EPERM` for good.

**Cause.** The file had a lease that said that more might follow. The release of that lease waited for the end of the cut in the mount's memory, and was lost with the mount.

**Fix.** The attempt was undone, so a stream takes no lease.

**Cost.** 3161 is open again.

**Test.** `3503-whole-output-that-was-closed-in-a-cut-can-never-be-moved.py`.
