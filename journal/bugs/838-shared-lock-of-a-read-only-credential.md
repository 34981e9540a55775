# 838: a shared lock under a `read-only` credential keeps out no writer on another mount

It is what the fixes of 338, 932 and [853](853-read-only-lock-beside-a-writer.md) left, outside a cut.

**Showed.** `838-writer-locks-beside-a-read-only-credential.py`.

**Cause.** A lease is a write, which that credential could not send. So the primary did not know of the lock.

**Fix.** The first node lets that credential test any lock, and take, renew and release shared ones. The mount no longer has a second way to lock, and the call `IsLocked` is gone.
This page once called that impossible, since such a credential "changes nothing". That was only wording: it changes no file or name, and its pins were logged already.

**What it can take.** Leases are limited by user. Counted that way, `read-only:0:0` could have used up root's, and root's writers could then neither lock nor claim. So the first node charges them to an account of their own, the uid with its top bit set.
The leader cannot do that, since a forwarded request has lost its role, and a flag in the grant would change a stored row. A lock ends 30 s after its holder falls silent.
As on a local disk, whoever may read a file can keep its writers from their exclusive lock.

**Cost.** A log entry for each lock and unlock, and one each 5 s while it is held, as for any other user.

**Tests.** The script, and `a_read_only_credential_holds_shared_locks_and_changes_nothing_else`.
