# A shared lock was granted beside an exclusive one in a cut

**Found by** the review of f470ff93.

**How it showed.** Six seconds into a cut, the west granted a shared `flock` that it had just refused, and the reader saw half of the holder's update.

**Cause.** A reader's lock was granted whenever the primary was out of reach.

**Fix.** It waits, or is refused, if the region's own replica shows an exclusive lock on those bytes at the time that the region reads at. The mount's own last lock does not count, since a cut keeps its end from being logged.

**The option that lost.** Refusing every shared lock in a cut would stop SQLite's and HDF5's readers.

**Cost, and what is left.** A file that was locked as the cut began cannot be read under a lock until it heals. A lock that the primary grants after the cut is not excluded, but the region shows none of its holder's changes before it heals.

**Test.** `1916-shared-lock-is-granted-beside-an-exclusive-one-in-a-cut.py`.
