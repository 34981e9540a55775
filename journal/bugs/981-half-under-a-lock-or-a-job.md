# 981: a killed writer's half file is saved under a lock, or by a job that may have ended it

**Open.** It is what the fix of [815](815-killed-writers-half-is-saved.md) leaves, and it breaks promise M2.

**Showed.** `half-is-saved-under-a-lock-or-by-a-job.py`.

**Why no fix is possible for the lock.** Two programs take a lock, write to another file, unlock and are killed. For one the lock stood for that file, and the next holder must see it ([311](311-lock-file-given-up-before-the-data.md)).
The other meant to write more. They make the same calls, so both files are saved.

**Why none for a job that ends its workers.** A pool ends workers that are done, and `timeout` ends one that is not. Both send a signal and exit with 0, and the first one's output must stay ([304](304-output-of-ended-workers.md)).

**Left to try.** The proof does not cover a signal from outside the job. `/proc` does not show the sender, and 815 rules the job out only for `SIGKILL` to an only child. Tracing the kernel's signals would show it.

**Test.** The script, which is expected to fail.
