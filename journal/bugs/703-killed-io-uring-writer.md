# 703: a killed writer left half a file, if it wrote through a direct descriptor of an `io_uring`

**Showed.** `killed-io-uring-writer-leaves-half-a-file.py`. It came with the fix of [333](333-closes-that-were-missed.md).

**Cause.** The mount gets a `RELEASE`, and no `FLUSH`, for a close, an exit and a death alike, and it saved at each.

**Fix.** The release of a close comes from the thread that closed, and that of a ring's end from one of the kernel's. Only then does the mount ask how the writer has ended, by a pidfd
that it took when one of the ring's workers opened or wrote. If a signal killed it, nothing is saved.

**Failed attempt.** Going by the writer's life alone, or by the delay of the release, would lose the file of a writer that closes and is then killed.

**Test.** The script, and `io-uring-writer-is-saved-unless-it-is-killed-first.py`.

**Cost.** A descriptor for each such writer, and an `unsafe` call. A kernel that does not name the thread, or gives no exit code by a pidfd, saves as before. We tried only Linux 7.3.
