#!/usr/bin/env python3
"""Owed: a lock's holder can run another program while its child unlocks.

Instead the unlock saved the holder's log, and asked with that in hand which program the holder ran. That waited for the `exec`,
whose close waited for the log.
"""
import fcntl, select
from rig import *


def write_and_exec(path, delay):
    log = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    lock, (wait, go) = os.open(path.with_name("lock"), os.O_RDONLY), os.pipe()
    if os.fork() == 0:
        os.read(wait, 1), fcntl.flock(lock, fcntl.LOCK_UN), os._exit(0)
    fcntl.flock(lock, fcntl.LOCK_EX), os.write(log, b"line")
    os.write(go, b".")
    end = time.monotonic() + delay
    while time.monotonic() < end:
        pass
    os.execv("/bin/true", ["true"])


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    mount = c.mount()
    (mount / "lock").touch()
    for n in range(600):
        if (child := os.fork()) == 0:
            try:
                write_and_exec(mount / str(n), n % 100 * 20e-6)
            finally:
                os._exit(3)
        promise(select.select([ended := os.pidfd_open(child)], [], [], 60)[0], f"exec {n} has hung for 60 s")
        os.close(ended)
        given(os.waitpid(child, 0)[1] == 0, "the writer failed")
