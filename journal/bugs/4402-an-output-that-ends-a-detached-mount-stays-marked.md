# 4402: an output whose close ends a detached mount can never be moved

It came with the fix of 3161.

**Showed.** A mount gets `umount -l` or SIGTERM while `job > f` runs, and the job then finishes. The job and the mount exit with 0, and every byte is saved. But `mv f g` gives `EPERM` for good, also on the next mount with that spool. That happened in six of seven tries.

**Cause.** Only the kernel's release takes the mark off. The job's close drops the last reference to the mount, so the kernel queues the release and at once ends the connection. The script shows this by pausing the mount at that moment. After a plain `umount` just after the close, the file could be moved in all six tries.

**Fix.** While an output is open, the mount holds a reference to its own file system (`draft/anchor.rs`), so the job's close is never the last. The reference is a clone of the mount point that is in no tree, which `open_tree` gives.
It goes 100 ms after the release, so a loop of `touch` shares one.

| Option that lost | Why |
|---|---|
| Take the end of the connection for a release | `umount -f` under a running job ends it with the same `ENODEV`, and Linux sends no `FUSE_DESTROY` to this kind of mount |
| Hold the root open | A plain `umount` just after a close would say that the mount is busy |
| Hold a clone for the mount's whole life | Every unmount would end the process only at its next look at the table of mounts |

**Cost.** A mount that is unmounted just after an output's close ends up to 100 ms later.

**What is left** is a limit. A clone takes `CAP_SYS_ADMIN`, and a mount point that is still there when the file becomes an output. Without it the two ends look the same, so the move is refused.

**A false alarm.** The script once waited a minute for the mount to end, beside builds that copy the mount namespace and so hold every mount. One such copy does the same to the old build, and in a namespace of its own the script passed 40 runs of 40.

**Test.** `4402-an-output-that-ends-a-detached-mount-stays-marked.py`.
