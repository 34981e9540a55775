# 986: a killed mount that cannot reach `fusectl` can leave a reader hanging

**Open.** It is what the fix of [892](892-killed-mount-left-callers-hanging.md) leaves. No data is lost.

**Showed.** `killed-mount-without-fusectl-leaves-its-callers-hanging.py`, which runs 892's script in a user namespace. With `fusectl` mounted outside that, it held.

**Cause.** The guard needs the connection's `abort` file, and only root can mount `fusectl`.

**Left to try.** A guard that keeps the connection, has the kernel resend the open requests (Linux 6.9), and fails them until the mount has ended. Nothing has been built.

**Test.** The script, which is expected to fail.
