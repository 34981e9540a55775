# 811: a log whose appenders never pause cannot be truncated

**Showed.** Beside writers that open, append and close in a loop, `: > log` and `job > log 2>&1` exit with 0 and leave the old bytes. The first gets an `ESTALE`
that no shell reports, and the second is saved as an append. No line is lost. The fix of 314 caused it.

**Cause.** A truncation must keep what was appended since its open. It reads that and saves it anew, which takes several round trips, and is refused if another
append has come meanwhile.

**Fix.** None, except that it now gives up after the mount's timeout. To replace the file in the end would lose confirmed lines, which is the worse bug. A cure is
for the shard to drop the start of a file in one step, or to hold appends back for a moment. Neither has been tried.

**Test.** `busy-log-cannot-be-truncated.py`, which is expected to fail.

**Cost.** Such a close can take as long as the timeout.
