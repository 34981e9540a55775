# 1045: a lock directory beside an ordinary file was taken for SQLite's

**Showed.** A process had `x` open with `O_NOFOLLOW`. Its `mkdir x.lock` moved a reader to another version in the middle of the file, or gave `ETIMEDOUT` if a second process read the old one.
Its `rmdir x.lock` saved what it had written, so a kill left half a file.

**Cause.** The fix of [1023](1023-sqlite-with-dot-file-locks.md) knew a database by that flag alone.

**Fix.** The descriptor must also be able to read, its process must have written nothing before its first such `mkdir`, and the length must be a multiple of 512.

**Not chosen.** To look for SQLite's header would leave encrypted databases to 1023, which loses commits.

**Test.** `a_lock_directory_leaves_a_file_alone_that_is_no_database`.

**Cost.** None.

**Limits.** A program that does all of this as SQLite does is treated like SQLite: its `mkdir` is a grant, and its `rmdir` an unlock, which saves (981).
A database with stray bytes after its last page is no longer recognised.
