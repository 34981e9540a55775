# An old SQLite with dot-file locks lost commits

**Found by** the review of f470ff93.

**How it showed.** With SQLite before 3.31 and `unix-dotfile`, one process missed another's commits, and its journal then rolled them back.

**Cause.** `mkdir db.lock` was a grant only if `db` had been opened with `O_NOFOLLOW`, which those versions do not pass.

**Fix.** Any open that can read will do, [if the file looks like a database](2603-lock-directory-moved-a-reader.md). The tests of the length and of no earlier write stay, so that an unrelated `f.lock` neither moves most readers nor saves half a file.

**Cost.** A few more programs get a grant from such a `mkdir`.

**Test.** `1918-old-sqlite-with-dot-file-locks-loses-commits.py`.
