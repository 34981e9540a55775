# 1040: in a sandbox, `exec` still saved an empty file

**Showed.** As [1037](1037-exec-saves-an-empty-file.md), if the process enters a mount namespace or a `chroot` between its open and its `exec`.

**Cause.** `fdinfo` names a descriptor's mount, and the process's `mountinfo` no longer lists that. A close saves where the mount cannot tell.

**Fix.** The mount also looks in its own `mountinfo`. A descriptor that has the file's inode number counts unless it is seen to be of another device.

**Test.** `1040-exec-in-a-sandbox-saves-an-empty-file.py`. Without the fix it fails only on a kernel such as Linux 6.18.44.

**Cost.** If that descriptor is another file's after all, the truncation is saved at the release, just after the `exec`.
