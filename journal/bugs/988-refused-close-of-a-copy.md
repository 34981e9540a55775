# 988: a close said "refused" of appends that were saved later

**Showed.** By trying the fix of 316 with `exec 3>> log; /usr/bin/printf … >&3` in a cut. `printf` reported `EROFS` and exited with 1, and its line arrived after the cut.

**Cause.** The close of a copy takes nothing back, since shells close copies all the time. But it gave the same error as one that does.

**Fix.** It gives `ETIMEDOUT`. A process that has opened the log twice with one mode, and has the other open too, still gets `EROFS`: `/proc` does not show which open a descriptor is from, and there the close is as a rule the last of its own.

**Test.** `refused-close-of-a-copy-is-saved-later.py`.

**Cost.** None.
