# A command under `flock` read the old version and wrote onto the new

**Found by** a tester of the fix of [2736](2736-a-childs-lock-let-an-update-undo-a-save.md), whose regression it is. An increment under a lock was lost.

**Cause.** An exclusive grant took a relative's unread writer along, and left the same process's unread reader behind.

**Fix.** All opens of one process go along, or all stay. Leaving all behind would refuse a command that worked before. It costs nothing.

**Test.** `2920-command-under-flock-reads-old-and-writes-new.py`.
