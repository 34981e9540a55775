# 703: a killed writer left half a file, if it wrote through a direct descriptor of an `io_uring`

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** `killed-io-uring-writer-leaves-half-a-file.py`. It came with the fix of [333](333-closes-that-were-missed.md).

**Cause.** The mount gets a `RELEASE`, and no `FLUSH`, for a close, an exit and a death alike, and it saved at each.

**Fix.** The release of a close comes from the thread that closed, and that of a ring's end from one of the kernel's. Only then does the mount ask how the writer has ended, by a pidfd
that it took when one of the ring's workers opened or wrote. If a signal killed it, nothing is saved.

Linux 6.18 sends 0 for the thread in every `RELEASE`, and both scripts failed there. On such a kernel the mount puts a fanotify mark on the draft's inode before it answers a ring's worker
(`procfs/closers.rs`). The close event names the process that dropped the file, and is queued before the `RELEASE`. Events do not say which open they are of, so the draft is given up only if
all its closers were the kernel's and all its ring users were killed.

On every kernel, any writer's death also cancelled a living writer's later close of a direct descriptor (`703-io-uring-close-is-lost-to-another-writers-death.py`). Now that close saves.

**Failed attempt.** Going by the writer's life alone, or by the delay of the release, would lose the file of a writer that closes and is then killed.
Not built: keeping a copy of the ring until the writer has ended. The requests of a ring that its program has closed would go on running.

**Test.** The script, `io-uring-writer-is-saved-unless-it-is-killed-first.py` and `io-uring-close-and-death-are-told-apart-in-a-crowd.py`.

**Cost.** A descriptor for each such writer, and an `unsafe` call. Where releases name no thread: three more `unsafe` calls, and for each draft of a ring a short-lived thread and two requests
of the mount to itself. A kernel that gives no exit code by a pidfd saves as before. We tried Linux 7.3 and 6.18. What remained was [1036](1036-io-uring-deaths-that-were-misjudged.md).

**Replaced.** This fix could lose a closed file. [1090](1090-closed-direct-descriptor-was-given-up.md) has the present one.
