# 2105: an open file missed appends after a rejoin

**Found by.** The review of f470ff93.

**Showed.** A file that the lost region had never changed kept its old length there, under a lock too, until some name was looked up on the mount.

**Cause.** The mount drops attributes that are dated before those it has. Only a lookup took the inodes back with the client's clock, and nothing did that for drafts or locks.

**Fix.** The client calls a hook when it rewinds, before any answer is dated by the new time. The mount's hook (`mount/src/draft/rewind.rs`) takes back its inodes, drafts and locks.

**Options that lost.** Polling the count of rewinds in `grow` as well would mend this script, and leave every other comparison of times to remember it.

**Cost.** One pass over the inodes at each rewind, as before.

**Test.** `tests/regressions/regions/2105-open-file-misses-appends-after-a-rejoin.py`. `2105-open-files-outlive-a-restore.py` shows that this fix and 2104's hold after a restore from a backup too.
