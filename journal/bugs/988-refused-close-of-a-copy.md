# 988: a close said "refused" of appends that were saved later

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** By trying the fix of 316 with `exec 3>> log; /usr/bin/printf … >&3` in a cut. `printf` reported `EROFS` and exited with 1, and its line arrived after the cut.

**Cause.** The close of a copy takes nothing back, since shells close copies all the time. But it gave the same error as one that does.

**Fix.** It gives `ETIMEDOUT`.

**Holes in the first fix.** Random calls in an outage showed `EROFS` for lines that arrived, if the process had opened the log twice, or had closed a copy by `dup2` (`988-close-says-refused-of-lines-that-arrive.py`).
The answer had been worked out apart from what became of the lines. Now it follows from that: a close gives `ETIMEDOUT` whenever any of its caller's appends through that open stay, also in place of `ENOSPC`.
`/proc` does not show which open a descriptor is from, so a process with no more descriptors than other opens is taken to have closed the last. A wrong guess changes only which of two true answers it gets.

**Test.** `988-refused-close-of-a-copy-is-saved-later.py`.

**Cost.** None.
