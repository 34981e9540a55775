# 701: `syncfs` and `sync` save nothing

This is **not fixed**. It is a stated limit, in [limits.md](../../docs/limits.md).

This was a part of 611.

**Showed.** `1945-syncfs-saves-nothing.py`.

**Cause.** The kernel sends `FUSE_SYNCFS` only to `fuseblk` and virtiofs. For any other FUSE mount it returns 0 unasked, so the mount can neither save nor refuse.

**What was tried.** A flag by which a privileged mount can ask for it, `FUSE_HAS_SYNCFS`, is on its way into Linux. We read the `INIT` request of Linux 7.3, and it is not offered there.

We then mounted as `fuseblk` on a loop device, and saved the caller's drafts at `FUSE_SYNCFS`. The script held. We ran nothing else on it, and did not keep it. It takes root and a loop device for each mount, so the bug would
stay for all other mounts. The mount's type and source would change under `/etc/fstab` and every tool. And by our reading of the kernel, every `sync` on the machine and every last close would wait for the mount, even a stopped one.

We also tried to hear of `syncfs` by the write-back that it starts, with a minimal FUSE server on Linux 7.3 that held each answer for a second:

- With a dirty page, `syncfs` returned at once, before the `WRITE` had arrived.
- With `FUSE_WRITEBACK_CACHE` a cached write dirties the inode too, and `syncfs` did wait. But a write that bypasses the cache, as all writes to a draft do, dirtied nothing, and `syncfs` sent no request.
- With that flag on our own mount the script still failed, and `stat` no longer showed a time that another mount had set.

So it would take a file that some process keeps dirty for the purpose, and wrong answers from `stat`. The kernel's periodic write-back would send the same request, and so save half-written files.

**Test.** The script, which requires what does happen.
