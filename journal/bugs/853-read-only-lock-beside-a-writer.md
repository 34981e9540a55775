# 853: a shared lock under a `read-only` credential did not wait for a writer

**Showed.** Another mount held an exclusive lock. With no fault, a shared one was granted beside it, and `F_GETLK` found nothing.
So SQLite took a live writer's journal for a dead one's, and one query in five failed with "attempt to write a readonly database".

**Cause.** Even a test of a lock is a write, which that credential may not send. The mount took the refusal for an outage.

**Fix.** A new call, `IsLocked`, reads the exclusive lease in the primary. A mount asks it once its request for a lock has been forbidden. If that call fails too, the lock is granted as in any cut.

**Test.** `853-read-only-credential-locks-beside-a-writer.py`.

**A regression.** At first the mount asked twice for each lock, as it does when an outage may have ended. Beside a writer that never pauses, SQLite in another region then answered 1 or 2 queries in 20 s,
and could give "database is locked". It now asks once, and answers 28, as under a `user` credential: `853-read-only-credential-asks-twice-for-each-lock.py`.

**Cost.** One more call in wire format 6; nothing stored changes. Under that credential a shared lock takes a round trip to the primary, where it took none, and waits a second or two as a cut begins.
Beside a writer that never pauses, such a reader now waits for a free moment, which in another region can take seconds.

**Limits.** A writer that comes later is not kept out: [838](838-shared-lock-of-a-read-only-credential.md).
