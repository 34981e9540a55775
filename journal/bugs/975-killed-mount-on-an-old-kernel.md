# 975: before Linux 6.9, a killed mount that cannot reach `fusectl` can leave a reader hanging

**Open.** It is what the fix of [986](986-killed-mount-without-fusectl.md) leaves. No data is lost.

**Showed.** `killed-mount-on-an-old-kernel-leaves-its-callers-hanging.py`. It runs 986's script where a seccomp filter refuses `PIDFD_THREAD`, as such a kernel does. We have not run a real one.

**Cause.** The guard can fail only the requests whose ids it knows, and these kernels cannot resend those that the mount had taken. So the mount starts no guard.

**Left to try.** A guard that shares with the mount a table of the reads that are under way. Nothing has been built.

**Test.** The script, which is expected to fail.
