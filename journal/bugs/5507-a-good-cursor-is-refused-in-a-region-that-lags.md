# 5507: a good cursor is refused in a region that lags

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** `watch --from` said "no such file or directory", "not a cursor of this directory" and "permission denied" of good cursors, in a cut (Z1).

**Cause, by reading.** `Watcher::new` (`client/src/feed/mod.rs`) looks the path up at the region's own time, before it reads the cursor's. The server then checks the right over an empty range, by a time before the cursor.

**Fix left to try.** Read the cursor's time first, and believe a no only once the region has reached that time.

**Test.** `5507-a-good-cursor-is-refused-in-a-region-that-lags.py` is expected to fail.
