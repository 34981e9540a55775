#!/usr/bin/env python3
"""Owed: any thread of a writer can run another program, whatever its children do with the file meanwhile.

Instead the mount saw the first thread end, and asked how. By then the second had its id, and held the lock that the answer needs.
"""
import select
from rig import *


def write_and_exec(path):
    fd, writer = os.open(path, os.O_RDWR | os.O_CREAT, 0o644), os.getpid()
    os.write(fd, b"new"), os.fsync(fd)
    for _ in range(3):
        if os.fork() == 0:
            while os.getppid() == writer:
                os.pread(fd, 9, 3), os.lseek(fd, 0, os.SEEK_END)
            os._exit(0)
    threading.Timer(0.01, os.execvp, ["true", ["true"]]).start()
    time.sleep(600)


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    mount = c.mount()
    for n in range(300):
        if (child := os.fork()) == 0:
            try:
                write_and_exec(mount / str(n))
            finally:
                os._exit(3)
        promise(select.select([ended := os.pidfd_open(child)], [], [], 60)[0], f"exec {n} has hung for 60 s")
        os.close(ended)
        given(os.waitpid(child, 0)[1] == 0, "the writer failed")
