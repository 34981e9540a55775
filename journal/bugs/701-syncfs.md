# 701: `syncfs` and `sync` save nothing

**Open.** This was a part of 611.

**Showed.** `syncfs-saves-nothing.py`.

**Cause.** The kernel sends `FUSE_SYNCFS` only to `fuseblk` and virtiofs. For any other FUSE mount it returns 0 unasked, so the mount can neither save nor refuse.

**What was tried.** A flag by which a privileged mount can ask for it, `FUSE_HAS_SYNCFS`, is on its way into Linux. We read the `INIT` request of Linux 7.3, and it is not offered there. Mounting as `fuseblk`
would take root and a block device, and was not tried.

**Test.** The script, which is expected to fail.
