# 328: a long-lived reader never learned of a rewrite

**Showed.** An SQLite connection with `mode=ro` never saw a later commit, and `tail -F` went silent once its log was truncated.

**Cause.** A shared lock refreshed no read-only descriptor. `tail -F` tells files apart by inode number, which a rewrite keeps.

**Fix.** Any grant moves a read-only descriptor to the newest version. The kernel's pages are shared by all who have that version open on the mount, so this needs them all to be the holder's, or
to be between two `fcntl` locks of their own. Otherwise its reads fail with `ESTALE`, and so does an `fcntl` lock. `fstat` gives `ESTALE` once it has found the file rewritten three times with no read
seen in between, and then `tail -F` opens the name again.

**Test.** The script, and the read-only connections in the stress test of 309.

**Cost.** A program that read only from the page cache got that error too, which is [799](799-estale-for-a-reader.md). Plain `tail -f` ends with it, and does not follow the rewrite.

The count of three is a guess, but no answer rests on it: the reader has its own version or a true error either way.
