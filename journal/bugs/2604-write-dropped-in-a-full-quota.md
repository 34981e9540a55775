# A write in a full quota was confirmed and dropped

**Found by** a tester of the fixes.

**How it showed.** A program wrote `idle` over the `idle` that it had opened, after another mount had saved `busy`. Every call returned 0, and the file said `busy`.

**Cause.** [The fix of 1933](1933-sqlite-in-a-full-quota.md) compared the bytes with the draft's version, and no save followed that could meet the conflict.

**Fix.** Such a write is excused only if that is the primary's newest version. It also needs a descriptor that can read, or it would tell a write-only opener the file's bytes.

**Cost.** A lookup for each such write, and outside the primary a round trip.

**Test.** `2604-write-in-a-full-quota-is-confirmed-and-dropped.py`.
