# 701: `syncfs` and `sync` save nothing

**Open.** This was a part of 611.

**Showed.** `syncfs-saves-nothing.py`.

**Cause.** The kernel sends `FUSE_SYNCFS` only to `fuseblk` and virtiofs. For any other FUSE mount it returns 0 unasked, so the mount can neither save nor refuse.

**What was tried.** A flag by which a privileged mount can ask for it, `FUSE_HAS_SYNCFS`, is on its way into Linux. We read the `INIT` request of Linux 7.3, and it is not offered there.

We then mounted as `fuseblk` on a loop device, and saved the caller's drafts at `FUSE_SYNCFS`. The script held. We ran nothing else on it, and did not keep it. It takes root and a loop device for each mount, so the bug would
stay for all other mounts. The mount's type and source would change under `/etc/fstab` and every tool. And by our reading of the kernel, every `sync` on the machine and every last close would wait for the mount, even a stopped one.

**Test.** The script, which is expected to fail.
