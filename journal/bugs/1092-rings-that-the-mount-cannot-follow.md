# 1092: a killed writer's file is saved if the mount cannot follow its direct descriptor (open)

**Shows.** What [1036](1036-io-uring-deaths-that-were-misjudged.md) has left. The mount gives a file up only if it has seen it in the table of the dead process's `io_uring`. It saves in these cases:

- It cannot read the table: `killed-io-uring-writer-is-saved-by-a-mount-that-may-not-trace-it.py`. That is so for a mount that is not root's under Yama, for a ring that has no descriptor, and on kernels before Linux 6.15.
- It cannot be sure of the slot: `killed-io-uring-writers-that-share-a-ring-leave-half-a-file.py`. A second process has written through it, or the table's path does not end in the file's path within the mount,
  after a rename or through a bind mount of a subdirectory.

**Tried.** The fix of [703](703-killed-io-uring-writer.md) went by who sends the `RELEASE`, which needs no table. It lost closed files ([1090](1090-closed-direct-descriptor-was-given-up.md)), and a closed file comes first.

**Why no fix.** A close with a request under way, followed by a kill, sends the mount the same requests from the same threads as a kill alone. Only the table differs. So the first case has no fix.
In the second, a table names its files only by path, and a wrong guess would lose a closed file. Following each process that writes through a shared ring is possible, and was not built.
