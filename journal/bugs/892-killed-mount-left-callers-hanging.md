# 892: a killed mount left its callers hanging

**Showed.** A read waited for storage, another machine appended to the file, and the mount was killed. The reader still waited 20 s later.

**Cause.** To drop or store a page, a thread of the mount waits in the kernel for any read of that page, and no signal ends that wait. While one thread lives the connection does, and so does the read.

**Fix.** The mount keeps one child, a shell, which writes to the connection's `abort` file when the thread that started it dies (`mount/guard/`).
We did not build the other way, a table of descriptors of its own for the thread that waits. It must still hold the connection, so a reader that asks again would hang it anew.

**Not covered.** A kill of both processes at once. `umount -f` frees those callers. For a mount that cannot reach `fusectl` see [986](986-killed-mount-without-fusectl.md).

**Test.** `892-killed-mount-leaves-its-callers-hanging.py`.

**Cost.** One sleeping process for each mount.
