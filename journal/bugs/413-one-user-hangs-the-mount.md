# 413: one user's closes hung root's mount

**Showed.** `413-one-user-hangs-roots-mount.py`.

**Cause.** The mount read the `fdinfo` of all of a closer's descriptors, on the threads that serve the kernel. That of an `epoll` waits for a lock, which its owner can hold while it waits for the mount.

**Fix.** `fdinfo` is no longer read. The link in `/proc/PID/fd` gives the mode, and `statx` without a sync gives the device. At most 1,024 descriptors are looked at, and beyond that a close saves.

Recent kernels take `exec`'s lock to follow such a link, and some may hold it while `exec` closes descriptors. Linux 7.3 did not wait in our test. Linux 6.18.44 does:
see [1037](1037-exec-saves-an-empty-file.md).

**Test.** The script, and `exec_saves_a_truncation_only_if_it_closes_the_last_descriptor`.

**Cost.** None.

**A hole.** The mount also read a caller's path from its memory, for as long as that took. A user who mapped a page of a stalled FUSE file system over the path kept the lookup unanswered, and so its directory locked for all.
Three such reads took three of the four threads, or all that run tasks on a small machine. Now the paths of users other than root are read on threads of their own, and the mount goes on without after 250 ms, or a second if an answer rests on the path:
`413-one-users-memory-hangs-roots-mount.py`. At first that started a thread for each name in a path, at a cost that nobody measured. [Now the threads are kept](../mount-memory-readers.md).
