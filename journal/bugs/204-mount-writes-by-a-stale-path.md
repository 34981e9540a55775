# 204: a mount in another region changed a published directory

**Showed.** After `mv /stage /published` had returned, `unlink("/stage/f")` and `echo > /stage/f` in the west changed `/published/f`.

**Cause.** The kernel's lookups were answered at the tide mark, and the write went by the last directory's id.

**Fix.** The mount keeps the directories and links that each thread has just looked up (`mount/src/walks.rs`). A write takes them along, and is checked as if it had been given the path (`client/src/retrace.rs`).
If they are stale the region catches up, the call gets `ESTALE`, and the kernel walks again. It does so only once, so that second walk is trusted, as on a local disk.
An open to write has no write of its own, so outside the primary it sends `CheckPath`.

**Test.** `204-mount-in-another-region-changes-a-published-directory.py`, and `204-mount-in-another-region-writes-by-a-stale-path.py` for the other calls, links and working directories.

**Cost.** Outside the primary, an open to write below the caller's working directory or the mount's root takes one more round trip to the primary (none with `O_EXCL`), and is refused in a cut. Most writes through a link take the coordinator.

**A hole.** Opening a directory is a read, and may be behind. GNU `rm -r` then went by the descriptor, and still emptied `/published`.
The mount now keeps the lookups of such an open (`mount/src/openings.rs`). If the process lists the directory, its first write from there asks the primary for its time,
works back to the latest time that each lookup can have had, and repeats it at that time. If one differs, all such writes get `ESTALE`.
Test: `204-rm-r-on-a-lagging-mount-empties-a-published-directory.py`. It costs one more round trip for each directory that is listed and then written by descriptor. And a move by another
mount that comes within one trip to the primary after the open counts as before it, so the lister gets `ESTALE` where a local disk would let it go on.

**Limit.** For a descriptor that was never listed, see 785 and 851. For the cut, see 786.
