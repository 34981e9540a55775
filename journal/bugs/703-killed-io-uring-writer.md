# 703: a killed writer leaves half a file, if it wrote through a direct descriptor of an `io_uring`

**Open.** It came with the fix of [333](333-closes-that-were-missed.md), before which such a file was dropped even when its close had succeeded. That was worse, so the fix stays.

**Showed.** `killed-io-uring-writer-leaves-half-a-file.py`.

**Cause.** The mount gets the same `RELEASE`, and no `FLUSH`, for a close and for a death.

**What was tried.** We logged both. The release of a close came at once, and that of a death 50 ms after it. But the kernel does not wait for either, so a writer that closes and is then killed
may be dead too by the time that the mount looks. Going by the writer's life, or by the delay, would lose files whose close had returned 0.

**Left to try.** Some kernels name the thread that caused a release, which for a death would be one of the kernel's. A pidfd can give the exit status, from Linux 6.15 on.

**Test.** The script, which is expected to fail.
