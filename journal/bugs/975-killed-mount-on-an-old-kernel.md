# 975: before Linux 6.9, a killed mount that could not reach `fusectl` left a reader hanging

**Showed.** `975-killed-mount-on-an-old-kernel-leaves-its-callers-hanging.py`. It runs [986](986-killed-mount-without-fusectl.md)'s script where a seccomp filter refuses `PIDFD_THREAD`, as such a kernel does. We have not run a real one.

**Cause.** The guard could fail only the requests whose ids it knew, and these kernels cannot resend those that the mount had taken. So the mount started no guard.

**Fix.** The kernel numbers requests in order, and ignores an answer to one that it does not have. So there the mount shares the id of its last read with the guard, which answers all ids around that, ever further out, until the mount has ended.
A table of the reads under way would miss one that a thread took as it died. The guard now learns of the death by a signal and a pipe, which need no new kernel.

**Not covered.** A kill of both processes at once.

**Test.** The script.

**Cost.** One sleeping process there too. The reader waits longer the more requests came after its own: 1.6 s after 300,000.
