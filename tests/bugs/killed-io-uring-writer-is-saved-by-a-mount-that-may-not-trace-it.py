#!/usr/bin/env python3
"""Owed (M2): a killed writer with a direct descriptor of an io_uring leaves no half file.

Instead it does if the mount may not copy its ring. A seccomp filter refuses that here, as Yama does to a mount that is not root's.
"""
import ctypes, errno, struct
from rig import *
from ring import killed_after, left_of, libc

# From linux/filter.h, linux/seccomp.h and linux/prctl.h.
LOAD, IF_EQUAL, RETURN, REFUSE, ALLOW, PR_SET_SECCOMP, MODE_FILTER, PIDFD_GETFD = 0x20, 0x15, 0x06, 0x5_0000, 0x7FFF_0000, 22, 2, 438
STEPS = [(LOAD, 0, 0, 0), (IF_EQUAL, 0, 1, PIDFD_GETFD), (RETURN, 0, 0, REFUSE | errno.EPERM), (RETURN, 0, 0, ALLOW)]

steps = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in STEPS))
given(libc.prctl(PR_SET_SECCOMP, MODE_FILTER, struct.pack("HP", len(STEPS), ctypes.addressof(steps))) == 0, "no filter can be installed")

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    ((mount := c.mount()) / "f").write_text("old")
    killed_after(lambda files: (files.open(mount / "f"), files.write(b"new")))
    promise(left_of(c, mount, "f") == b"old", "a killed writer's half replaced the file")
