# 798: the loss of a lock file's lease did not stop the saves of its data

**Showed.** A mount was paused for 30 s while a process had a `flock` on a lock file. Another mount took the lock and counted. The first then overwrote that count, and its close returned 0.

**Cause.** A save named only the lease of its own file, and a rename or a removal named none.

**Fix.** Nobody else gets a lease until a term after its last renewal, in the cluster's time. Each request already has a last time at which it may take effect, which the deciding group checks. A holder's writes now have one that is
5 s before the end of the term of any of its leases (`client/guard.rs`). Near that time the client renews first, and so learns of a loss. This needs no transaction with the lease's shard, and works for any number of leases.

The leases are those of the exclusive locks and `O_EXCL` claims of the process and its ancestors (`mount/locks/guards.rs`). A draft remembers those under which it was changed, since another thread or nobody may save it.
A truncation whose save has failed under a lock follows exactly the version that it saw, since the lock may end before the next try.

**Test.** The script, `a_lost_lock_file_stops_every_write_of_its_holders_and_of_nobody_else`, `what_an_unlock_failed_to_save_does_not_overwrite_the_next_holders_work`, and two in the simulator's `leases.rs`.

**Cost.** No format changes. While any lock or claim is held on a mount, each write by name, and each thread's first write to a draft, reads its ancestors from `/proc`. A job that has lost the lock on its pid file can write nothing but its standard error.
A holder's writes also wait for the lease's shard once that has been down for over 20 s.

**Limits.** A late write is never logged after the next holder's. But a read in the primary does not wait for a write that is logged and not yet committed. If that takes over 5 s, the next holder may miss it; the writer then
finds its lease lost and reports an unknown outcome. That breaks no promise: its lease has gone unrenewed for a whole term, and nothing that was confirmed is lost. Appends that have waited out an outage, or share a draft with another writer ([970](970-lost-lock-ended-anothers-log.md)), are saved whoever has the lock. A lease that nobody wants is
[dropped in the end](848-lock-dropped-after-an-hour.md). Only a process's first 64 open claims count.

Once the mount knows of the loss, each `write` fails, so the program in `program > out` hears of it. If it has made its last write by then, only the close fails, which a shell does not report. The lock requires that refusal,
the mount's log names the file, and its bytes stay in the spool.
