# 204: a mount in another region changed a published directory

**Showed.** After `mv /stage /published` had returned, `unlink("/stage/f")` and `echo > /stage/f` in the west changed `/published/f`.

**Cause.** The kernel's lookups were answered at the tide mark, and the write went by the last directory's id.

**Fix.** The mount keeps the directories and links that each thread has just looked up (`mount/src/walks.rs`). A write takes them along, and is checked as if it had been given the path (`client/src/retrace.rs`).
If they are stale the region catches up, the call gets `ESTALE`, and the kernel walks again. It does so only once, so that second walk is trusted, as on a local disk.
An open to write has no write of its own, so outside the primary it sends `CheckPath`.

**Test.** `mount-in-another-region-changes-a-published-directory.py`, and `mount-in-another-region-writes-by-a-stale-path.py` for the other calls, links and working directories.

**Cost.** Outside the primary, an open to write below the caller's working directory or the mount's root takes one more round trip to the primary (none with `O_EXCL`), and is refused in a cut. Most writes through a link take the coordinator.

**Limit.** Opening a directory, or changing to it, is a read, and may be behind. What is then done by that descriptor goes by id, as GNU `rm -r` does it. The mount cannot tell a move just before that open from
one just after it, unless the open waits for the primary, and reads must not (P5).
