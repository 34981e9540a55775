# 6024: a presized file had to fit in the spool after 12 hours

**Found by** a tester of the mount.

**How it showed.** A file got its length first, and was filled in order. After half of `abandon_after` the mount stored zeros for all that was yet to be written, and every later write went to the spool until that was full.

**Cause.** The renewal of an upload took the whole length for written, so no later write extended it.

**Fix.** It keeps the range that has been written in order.

**Cost.** None.

**Test.** `6024-presized-file-must-fit-in-the-spool-after-12-hours.py`.
