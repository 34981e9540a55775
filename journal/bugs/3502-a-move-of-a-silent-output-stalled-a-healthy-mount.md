# 3502: a move of a silent output stalled a healthy mount

**Found by** a tester of the attempt to fix [3161](3161-a-mv-elsewhere-publishes-a-cut-off-stream.md), which caused it. No release has had it.

**How it showed.** A job's region was cut off while it had its output open. A `mv` of that output, on a mount in the primary, waited for 27 s. So did reads, creates and listings in both directories, and every move between two other directories of that mount.

**Cause.** The rename waited for the job's mount to vouch for the file. The kernel holds both directories, and one lock for all moves between directories, until a rename is answered.

**Fix.** The attempt was undone, so no rename waits for another mount.

**Cost.** 3161 is open again.

**Test.** `3502-mv-of-a-cut-off-output-stalls-the-primarys-mount.py`.
