# 986: a killed mount that could not reach `fusectl` left a reader hanging

**Showed.** `986-killed-mount-without-fusectl-leaves-its-callers-hanging.py`, which runs the script of [892](892-killed-mount-left-callers-hanging.md) in a user namespace.

**Cause.** The guard needed the connection's `abort` file, and only root can mount `fusectl`.

**Fix.** There the guard is a fork that keeps the connection (`mount/guard/stand_in.rs`). Once the mount is killed it has the kernel resend the open requests, and fails them and all later ones until the mount's last thread has ended.

**Not covered.** A kill of both processes at once. Kernels before Linux 6.9 cannot resend: see [975](975-killed-mount-on-an-old-kernel.md).

**Test.** The script.

**Cost.** One sleeping process for such a mount too, which keeps the memory that the mount had at its start.
