# `rm -f` on an untraced mount left the file

**Found by** the review of f470ff93. It is [1012](1012-unseen-write-is-answered-from-the-past.md), whose fix had been withdrawn for speed.

**How it showed.** Outside the primary, on a mount that may not trace its caller or has `--no-prefetch`, `rm -f` of a new file exited with 0 and left it, and `mkdir` of a name that had been removed gave `EEXIST`.

**Cause.** The kernel says no by itself after a lookup, and a call that the mount could not see was taken for a read.

**Fix.** Only a call that is seen to read is answered from the region's past. For any other the region first catches up. The withdrawn fix did that for each name of a path.
This one does it once for a walk: a lookup in the directory that the same thread was given within the last 25 ms goes on without.

**The option that lost.** Linux holds the directory exclusively for the last lookup of `unlink`, `mkdir` and `rename`, so a probe of that lock might tell a write from a read. I read the kernel's side, and built nothing.
The only notification that takes the lock, `FUSE_NOTIFY_INVAL_ENTRY`, takes it exclusively, and so also waits behind a reader's first lookup. And no such lock is held for the `d` of `mkdir d/e`, or for `chmod`.

**Cost.** Each call by a path of an untraced caller outside the primary takes a round trip, reads too. With `--no-prefetch`, open, write and close take three trips, and reads none.

**What is left.** In a cut, and where `--cache` has the answer, an unseen call is still answered as a read.

**Tests.** `1921-rm-f-on-an-untraced-mount-leaves-the-file.py`. `1012-unseen-call-changes-nothing-by-a-stale-path.py` and `a_create_by_a_stale_path_goes_where_that_leads_or_fails_at_its_open` now allow only a local disk's outcome.
