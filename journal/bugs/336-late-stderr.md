# 336: a file that became standard error after its last write was lost to a kill

**Settled by a change of rule**: being standard error no longer decides what a kill leaves. Every redirection is saved, and a file that its writer opened and never closed a copy of is not. `336-what-a-kill-leaves.py` checks both. See [private files and streams](../private-files-and-streams.md). The rest of this page is about the old rule.

**Showed.** `late-stderr-is-lost-to-a-kill.py`.

**Cause.** The mount is not told of `dup2(fd, 2)`, and finds logs by looking: at short writes, and every two seconds.

**Why no fix was found.** `write, dup2(fd, 2), kill` must be saved by rule 3, and `write, dup2(fd, 4), kill` must not be by rule 2. Both send the mount one `WRITE` and then two `FLUSH`es, which name no
descriptor. By the first flush the process has let go of its table of descriptors, and `/proc` shows none. Looking more often only narrows the gap, which in the script is one system call.

**What was tried.** The kernel's tracepoint `sys_enter_dup2`, with the filter `newfd == 2`, does tell the two apart: with `perf stat` it counted one more call for the first. We did not build on it. It takes root and `tracefs`,
and by our reading of the kernel it puts every system call on the machine on the slow path while any such counter is open, which on a busy mount is always. `PTRACE_EVENT_EXIT` would show the table too, but shuts out debuggers.

To save whenever a killed writer has more descriptors than at its last write would pass the script. But it would count them at every write, and let `write, dup, kill` replace a whole checkpoint with half of one.

**What was done.** When a process is killed, the mount looks at the writers that still live. That covers a script whose child dies just after `exec 2>&1`.

**Test.** The script, which is expected to fail, and a row in `close/tests.rs`.
