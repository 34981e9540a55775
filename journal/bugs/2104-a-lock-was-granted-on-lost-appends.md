# 2104: a lock was granted on the appends of a lost history

**Found by.** The review of f470ff93.

**Showed.** A read-only descriptor got its lock after a rejoin, and went on showing the lines that had been given up.

**Cause.** For a version with the same id, the grant called `grow`, which does nothing for a forked or shorter tail, and took the inode to be up to date.

**Fix.** `grow` says whether it has followed. If not, the grant looks once more, since the inode may have followed a later append meanwhile, and then treats the newest version as a rewrite. A draft that takes in a longer version of another fork drops all of its cached pages.

**Cost.** One more lookup, only where `grow` does not follow.

**Test.** `tests/regressions/regions/2104-lock-is-granted-on-appends-of-a-lost-history.py`, with a shorter, an equal and a longer append by the survivors.
