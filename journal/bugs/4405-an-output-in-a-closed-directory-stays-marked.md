# 4405: an output can never be moved if its directory was closed to its user at the release

It came with the fix of 3161.

**Showed.** On one user's mount, the directory of an open output gets mode 0. The output is closed with all of it saved, and the mode is put back. `mv` gives `EPERM` for good. Root's mount does not have this.

**Cause.** The ending is sent with the mount's own rights, and `Endings::send` takes `EACCES` for a final answer.

**Fix.** `EACCES` can pass, so the ending gets a note and is sent again. The pauses double from a second to a minute, and it is given up after the retention period. A move on its own mount sends it at once.

**Test.** `4405-an-output-in-a-closed-directory-stays-marked.py`.
