# 5407: a writer did not follow a link through the next mount

**Found by** the review of b8b6e82a.

**How it showed.** After `link` and `unlink`, the close gave `ESTALE`, and the file lacked its later bytes.

**Cause.** The mounts told each other only of renames.

**Fix.** [The swap waits until no job is in the old mount](../mount-replace.md), so none is in two. The messages are gone.

**Cost.** A replacement waits for the jobs, and needs Linux 6.5.

**Test.** `5407-writer-does-not-follow-a-link-through-the-next-mount.py`, which accepts a swap that waits, and demands it once the job has left.
