# 3041: after `flock 4` a shell read the old version and wrote onto the new

**Found by** a tester of the mount's fixes. 0.2.0 has it too.

**How it showed.** After `exec 3<f 4<>f`, another mount incremented `f`. The shell's own increment, under `flock 4` or `flock f command`, then undid that with no error.

**Cause.** A reader that is opened first has the saved version and not the draft, so the rule of [2920](2920-a-command-read-old-and-wrote-new.md) did not see it. A grant moved such readers only for the process that asked, which is `flock` and not the shell.

**Fix.** A `flock` also moves the readers of the process that opened the locked descriptor. With `flock f command` the reader must stay, since that lock comes through a read-only descriptor. So a process that keeps an older version open is left behind with all its opens, and its write gives `ESTALE`.

**Cost.** `flock 4` gives `EBADF` if strangers keep that reader's version open, as any lock of a reader does.

**Test.** `3041-flock-of-a-descriptor-reads-old-and-writes-new.py`.
