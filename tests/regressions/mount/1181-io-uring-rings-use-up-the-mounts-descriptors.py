#!/usr/bin/env python3
"""Owed: a few open files do not use up the mount's descriptors, which all users share.

Instead the mount copied up to 64 rings for each process that had one file open, and then failed other writers.
"""
import resource
from rig import *
from ring import Files

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount, children = c.mount(), []
    resource.prlimit(c.mounts[mount].pid, resource.RLIMIT_NOFILE, (512, 512))
    try:
        for number in range(8):
            if (child := os.fork()) == 0:
                try:
                    rings = [Files() for _ in range(64)]
                    # Each mapping has a descriptor of its own.
                    [(it.ring.close(), it.sqes.close()) for it in rings[1:]]
                    (mount / str(number)).touch(), rings[0].open(mount / str(number))
                    os.kill(os.getpid(), signal.SIGSTOP)
                finally:
                    os._exit(3)
            if os.WIFSTOPPED(os.waitpid(child, os.WUNTRACED)[1]):
                children.append(child)
        taken = len(os.listdir(f"/proc/{c.mounts[mount].pid}/fd"))
        promise(taken < 256, f"the mount has {taken} of its 512 descriptors open")
        given(len(children) == 8, "a writer failed")
        (mount / "other").write_text("bytes")
    finally:
        for child in children:
            os.kill(child, 9)
