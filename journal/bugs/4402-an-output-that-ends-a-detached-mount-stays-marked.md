# 4402: an output whose close ends a detached mount can never be moved

**Open.** It came with the fix of 3161.

**Shows.** A mount gets `umount -l` or SIGTERM while `job > f` runs, and the job then finishes. The job and the mount exit with 0, and every byte is saved. But `mv f g` gives `EPERM` for good, also on the next mount with that spool. That happened in six of seven tries.

**Cause.** Only the kernel's release takes the mark off. The job's close drops the last reference to the mount, so the kernel queues the release and at once ends the connection. The script shows this by pausing the mount at that moment. After a plain `umount` just after the close, the file could be moved in all six tries.

**Way out.** Copy the file.

**Not tried.** After SIGTERM, the mount could hold its own root until the last release. That does nothing for `umount -l`.

**Test.** `4402-an-output-that-ends-a-detached-mount-stays-marked.py`.
