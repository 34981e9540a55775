# A truncating open from another region lost to an earlier line

**Found by** the review of f470ff93.

**How it showed.** The primary ran `echo old >> f`. After that had returned, a mount 150 ms away opened `f` with `O_TRUNC`. Python's close gave `ESTALE`; `exec 3> f` and `Popen(stdout=...)` exited with 0 and saved nothing.

**Cause.** To save a round trip, the open of a name that the region showed as free [returned before the primary had answered](../one-trip-from-afar.md). When the answer showed a file, nothing could tell whether its lines came before the open or after it.
Only a shell's redirection waited, and that was recognised by its close of a spare descriptor.

**Fix.** Every create waits for the primary again. `draft/creation.rs`, the rule for shells and the waits in seven other calls are deleted.
A truncation in the root, which has no path to check, now fails if the primary does not answer, where it used to go on after ten seconds.
`draft/route.rs` stays, since a spool of 0.2.0 can hold a stream whose path was never confirmed. That stream is saved where its path leads.

**The option that lost.** Waiting at the first `write` would leave the directory unlocked. But the open has returned by then, so a line that is appended just after it is again in doubt, and so is [an `rmdir`](1910-rmdir-under-a-create-from-afar.md). Not built.

**Cost.** Open, write and close of a free name take two round trips instead of one, as `afar.rs` counts. Linux locks the directory through a create, so the creates of one directory on one mount take turns, at one round trip each.

**Tests.** `1909-truncating-open-from-afar-loses-to-an-earlier-line.py`, and `afar.rs`, which no longer allows `ESTALE` or a late error.
