# The `mkdir` of a lock directory moved a reader, or timed out

**Found by** a tester of the fixes.

**How it showed.** A program that had half read `f`, of 1,024 bytes, made `f.lock`, and read on in another version. Beside another reader the `mkdir` gave `ETIMEDOUT`.

**Cause.** [The fix of 1918](1918-old-sqlite-with-dot-locks.md) took any file with such a length for a database.

**Fix.** Without `O_NOFOLLOW`, the file must have SQLite's header, or be empty and open with `O_RDWR`.

**Cost.** An old SQLite is not recognised if its database is encrypted.

**Test.** `2603-mkdir-of-a-lock-directory-moves-a-reader-or-times-out.py`.
