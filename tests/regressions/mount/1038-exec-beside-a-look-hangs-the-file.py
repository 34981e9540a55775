#!/usr/bin/env python3
"""Owed: a writer can run another program, whatever its children do with the file meanwhile.

Instead, on kernels that keep a process's links locked while `exec` closes descriptors: the mount looks at the writer for a child's
request, and waits for that lock with the draft in hand. The writer's close waits for the draft, and both hang for good.
"""
import os, time
from rig import *


def write_and_exec(path):
    fd, writer = os.open(path, os.O_RDWR | os.O_CREAT, 0o644), os.getpid()
    os.write(fd, b"new"), os.fsync(fd)
    for _ in range(3):
        if os.fork() == 0:
            while os.getppid() == writer:
                os.pread(fd, 9, 3), os.lseek(fd, 0, os.SEEK_END)
            os._exit(0)
    time.sleep(0.01)
    os.execvp("true", ["true"])


with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount = c.mount()
    for n in range(100):
        if (child := os.fork()) == 0:
            try:
                write_and_exec(mount / str(n))
            finally:
                os._exit(3)
        promise(within(60, lambda: os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG | os.WNOWAIT)), f"exec {n} has hung for 60 s")
        given(os.waitpid(child, 0)[1] == 0, "the writer failed")
