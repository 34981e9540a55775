# 981: a killed writer's half file is saved under a lock, or by a job that may have ended it

**Settled by a change of rule**: an unlock saves, SIGPIPE counts as an exit, and a redirection keeps a killed step's output. `336-what-a-kill-leaves.py` checks that. See [private files and streams](../private-files-and-streams.md). The rest of this page is about the old rule.

It is what the fix of [815](815-killed-writers-half-is-saved.md) leaves, and it breaks promise M2.

**Showed.** `half-is-saved-under-a-lock-or-by-a-job.py`.

**Why no fix is possible for the lock.** Two programs take a lock, write to another file, unlock and are killed. For one the lock stood for that file, and the next holder must see it ([311](311-lock-file-given-up-before-the-data.md)).
The other meant to write more. They make the same calls, so both files are saved.

**Why none for a job that ends its workers.** A pool ends workers that are done, and `timeout` ends one that is not. Both send a signal and exit with 0, and the first one's output must stay ([304](304-output-of-ended-workers.md)).

**Why none for a signal from outside.** Suppose that the mount knew each signal's sender, as tracing the kernel would tell it. Take a job with a worker that writes and then waits for more work. In one run that was its last piece of
work, and in another it was not. Both have made the same calls. The worker is now killed from outside, and the job exits with 0. Any sender fits both runs. A scheduler or a daemon ends finished workers at the job's request, an operator
ends a monitor that has run long enough, and the kernel picks an idle worker as readily as a busy one when memory is short. In the first run the exit confirms a whole output (M1, and 304), so it is saved in both.
Only the job knows which run it is in, and it says so by its exit status. 815 departs from that only where the worker has crashed, or where the job was doing nothing but wait for it.

We considered extending 815's rule for a sleeping job from `SIGKILL` to every signal, and did not build it. A job may send `SIGTERM` and fall asleep, and its worker then write all its output in a handler and raise the signal again. That output would be lost.

**Why none for a broken pipe.** A filter that keeps a copy of its stream must leave that when its reader has had enough ([603](603-tee-and-head.md)). A program that converts its input and prints a report of each piece
makes the same calls with the same lengths, and the mount never sees what went down the pipe. So its half file is saved too: `half-is-saved-when-a-pipe-breaks.py`.

**Test.** The two scripts, which are expected to fail.
