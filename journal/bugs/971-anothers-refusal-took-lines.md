# 971: one writer's refusal took back another's lines

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** By random calls of up to three appenders of one log in an outage. A job exited with 0 and its line never arrived, after another process's `fsync` had been refused.

**Cause.** Appends were kept by thread, and those of a thread that had ended were taken for any caller's own. Also, only the first close of a process's end tries to save, so its appends through a second open were never marked as owed.

**Fix.** Appends are kept by process. The end of a process marks all of them.

**Test.** `971-one-writers-refusal-takes-anothers-lines.py`.

**Cost.** None.
