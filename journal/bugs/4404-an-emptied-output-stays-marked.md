# 4404: an output that was cut short cannot be moved even after `truncate -s 0`

**Open.** It came with the fix of 3161, and brings back 3505, which that page lists.

**Shows.** After `daemon > app.log` and a restart of the mount, the next mount cannot move `app.log`, so rotation gives `EPERM`. It still does after `truncate -s 0` and new lines by `>>`, when none of the old bytes is left.

**Cause, by reading.** A save takes the mark off only if it overwrites the file, as after `O_TRUNC`. That of an `ftruncate` follows the old version.

**Way out.** Write the file anew with `>`, and start daemons with `>>`.

**Test.** `4404-an-emptied-output-stays-marked.py`.
