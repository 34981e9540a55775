#!/usr/bin/env python3
"""Owed: the same as in 986-killed-mount-without-fusectl-leaves-its-callers-hanging.py, on a kernel before Linux 6.9.

A seccomp filter stands in for such a kernel. It refuses the flag of `pidfd_open` by which the mount tells one.
"""
import ctypes, errno, struct
from rig import *

# From linux/filter.h, linux/seccomp.h and linux/prctl.h. The offsets are those of a call's number and second argument.
LOAD, IF_EQUAL, IF_SET, RETURN, NUMBER, FLAGS = 0x20, 0x15, 0x45, 0x06, 0, 24
REFUSE, ALLOW, PR_SET_SECCOMP, MODE_FILTER, PIDFD_OPEN, PIDFD_THREAD = 0x5_0000, 0x7FFF_0000, 22, 2, 434, os.O_EXCL
STEPS = [
    (LOAD, 0, 0, NUMBER), (IF_EQUAL, 0, 3, PIDFD_OPEN), (LOAD, 0, 0, FLAGS), (IF_SET, 0, 1, PIDFD_THREAD),
    (RETURN, 0, 0, REFUSE | errno.EINVAL), (RETURN, 0, 0, ALLOW),
]

steps = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in STEPS))
program = struct.pack("HP", len(STEPS), ctypes.addressof(steps))
given(ctypes.CDLL(None).prctl(PR_SET_SECCOMP, MODE_FILTER, program) == 0, "no filter can be installed")
os.execv(sys.executable, [sys.executable, "-B", Path(__file__).with_name("986-killed-mount-without-fusectl-leaves-its-callers-hanging.py")])
