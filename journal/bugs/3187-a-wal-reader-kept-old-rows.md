# 3187: a reader that could not write a WAL index kept old rows for good

**Found by.** The author of the fix of 3186, who asked what such a connection sees after the cut.

**Showed.** A connection on a read-only mount queried a database in WAL mode. Another machine committed and reset the log. All later queries gave the old rows, with no error (L3, P7b). It took no fault.

**Cause.** A grant moves only the locked file's descriptors. Such a connection locks the database once, and for each transaction only a byte of the index. A connection that can write the index claims it, and that claim moves the database and the log, but this one takes no claim.

**Fix.** The grant of that byte moves both, by the code that a claim uses. It keeps every claim out, so the two belong together. If the index has been removed, so has the log, and the lock is refused.

**Cost.** Each such transaction makes three more lookups.

**Test.** `3187-sqlite-on-a-read-only-mount-never-sees-past-a-checkpoint.py`.
