# 970: one job's lost lock ended a log for all its writers

**Showed.** A daemon and a job that held a lock file had one log open to append. Their mount was paused, and another took the lock. The job's last line was dropped, and every later call of the daemon on that log gave `ESTALE`.

**Cause.** The fix of [798](798-lost-lock-file.md) refused the save of the job's line. One user's appenders share a draft, and a refusal ends it.

**Fix.** Once the mount knows that a lock is lost, its holder's append fails at the `write`, which a shell hears of too, and leaves the draft alone. Lines that were accepted before then are saved if a process with no part in
that lock has the log open, as they already were if it had unsaved lines there.

**Test.** `a_lost_lock_file_does_not_end_a_log_for_its_other_writers`.

**Cost.** Such lines may come after the next holder's. An append undoes nothing.
