#!/usr/bin/env python3
"""Owed (E2): a file whose last close was refused is never saved, though another thread of its process has unlocked something meanwhile."""
import errno, fcntl
from rig import *

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount = c.mount("east", "--timeout", "10s")
    (mount / "lock").touch()
    storage = [node["name"] for node in c.nodes(role="storage")]
    c.kill(*storage)
    lock = os.open(mount / "lock", os.O_RDWR)
    fcntl.flock(lock, fcntl.LOCK_EX)
    file = os.open(mount / "f", os.O_WRONLY | os.O_CREAT)
    os.write(file, bytes(5000))

    def unlock():
        with contextlib.suppress(OSError):
            fcntl.flock(lock, fcntl.LOCK_UN)

    other = threading.Timer(2, unlock)
    other.start()
    try:
        os.close(file)
        given(False, "the close succeeded with no storage node")
    except OSError as error:
        given(error.errno == errno.EROFS, f"the close gave {error}")
    c.start(*storage), other.join()
    promise(not within(3, lambda: c.attempt("stat", "/f").returncode == 0), "a file was saved after its close had been refused")
