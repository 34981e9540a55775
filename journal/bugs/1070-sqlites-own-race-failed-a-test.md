# 1070: a race within SQLite failed a test of the mount

**Showed.** Once, at a load of 240, a `mode=ro` connection in `sqlite_stays_whole_under_processes_and_threads_on_three_mounts` got "attempt to write a readonly database". No mount logged anything.

**Cause.** The test forbade an error that SQLite gives on any disk. A reader looks for a journal, asks `F_GETLK` whether anyone is writing, and then reads the journal's first byte. It takes the journal for a dead writer's
if a writer with `synchronous = off` begins after the second step, or if a writer rolls back and removes its journal before it. On a mount others see that journal once another thread of the writer has ended an exclusive lock.

With no pause added, the test's script lost the first race twice in 30 s on a tmpfs. A pause of the reader at the right call gives each race there, on one mount, on two, and between regions.
In 11 minutes on mounts, with readers delayed and mounts and metadata nodes paused, the error came 6 times, always by the first race. The failure in CI left no trace of its calls, so that it was the same is an inference.

**Fix.** Only the test changes. Its readers note when SQLite made each of those calls, and its writers when they locked, wrote and ended. The error is excused only if those times show one of the two races: `hot_journals.py`.
The workload, the limits and the other checks are as they were.

**Test.** With the readers' `F_GETLK` made to find nothing, the new check excused none of the 4 errors. With their locks also granted unasked, as in [853](853-read-only-lock-beside-a-writer.md), the test fails too.

**Not excused.** In an outage a reader's lock is granted unasked, which can give the same error: [796](796-sqlite-journal-in-a-cut.md). Pauses of the whole primary failed the test's writers, and a mount logged that, unlike in CI.

**Cost.** The readers' `fcntl` and `open` go through a Python function.
