# 405: private sockets and FIFOs were open to all

**Showed.** Another user connected to root's socket of mode 600, and read and wrote root's FIFO.

**Cause.** The kernel opens these without asking the mount.

**Fix.** Rights are judged at the lookup. A caller who lacks them is given another inode, which shares no pipe and no listener with the real one, or `EACCES` if it is seen to open or connect. `default_permissions` was not tried: with nothing cached it asks for a directory's attributes at each step of each path, and it cannot serve a mount whose callers all act as one user.

**Left: bug 730.** A user who may open a FIFO one way needs the real inode, and can open that the other way by `/proc/self/fd`.

**Test.** `405-private-socket-and-fifo-open-to-all.py`; `pipes_and_sockets_have_permissions`. 730 has since been [mended as 4221](2214-a-mount-is-not-asked-for-some-rights.md).

**Cost.** Another user's FIFO that may be opened only one way gives `EACCES` to calls that the mount cannot make out, such as `openat2`.
