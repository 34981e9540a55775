# 815: a killed writer's half file is saved by an unlock, or by its shell

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** By trying to break the fixes of 304 and 311. `d27304e` kept the old file in both cases.

**Cause.** Since [311](311-lock-file-given-up-before-the-data.md) an exclusive unlock saved all that its process had written. Since [304](304-output-of-ended-workers.md) a job that exits with 0 answered for the bytes of all its killed children.

**Fix.** An unlock saves only the files that its process has changed while the lock was held. And an exit does not answer for a worker that the job cannot have ended: one that crashed,
or got `SIGKILL` while all its ancestors up to the opener had been asleep since its first unsaved write (`close/job.rs`). Their processor time shows that.

**Where the promises collide**, confirmed data wins, and the old version can be restored. A file that is written to under a lock makes the same calls whether or not the lock stands for it, so it is saved.
Nothing shows who sent a signal, so a worker's output is saved if the signal is a request to end, such as `SIGTERM`, or if the job has run meanwhile or has other threads or processes. That is [981](981-half-under-a-lock-or-a-job.md).

**A hole in the first fix.** One worker's crash also dropped the output of all that the job had ended, though it exited with 0, which is bug 304 again. Now the exit saves unless every dead worker that wrote was cut short.

**Test.** `815-killed-writers-half-is-saved.py`, `815-only-what-a-lock-or-a-job-stands-for-is-saved.py`, the table in `close/tests.rs`, and the model.

**Why the scripts wait for their shell to sleep.** Without that they hold only within the two limits below, and neither can go. A shell that is slow to reach its `wait` and a job that runs as long, kills its worker and then waits
differ only in whether the signal came before the sleep. So the write must wait for the sleep. But a job may spin until its worker has written, or never get a core, so that wait must end.

**Without the kernel's help** (`wchan`, `schedstat` or `children`) the step's output is saved. See [987](987-steps-wait-without-wchan.md).

**Cost.** The first write of a process that only inherited the file looks at its ancestors, and waits for one that is running: for 10 ms of its processor time, and 2 s at most.
