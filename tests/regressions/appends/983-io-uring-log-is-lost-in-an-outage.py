#!/usr/bin/env python3
"""Owed (semantics.md, "Errors"): a log whose writer could not be told is saved after the outage.

Instead it is dropped if it was written through a direct descriptor of an io_uring, whose close always returns 0.
"""
import ctypes, mmap, os, struct
from rig import *

libc = ctypes.CDLL(None, use_errno=True)

class Ring:
    """An io_uring that makes one call at a time."""
    def __init__(self):
        params = ctypes.create_string_buffer(120)
        self.fd, self.n = libc.syscall(425, 8, params), 0
        given(self.fd >= 0, "this kernel has no io_uring")
        self.sq, self.cq = struct.unpack_from("7I", params, 40), struct.unpack_from("6I", params, 80)
        self.ring, self.sqes = mmap.mmap(self.fd, 4096), mmap.mmap(self.fd, 512, offset=0x10000000)

    def call(self, op, fd=0, offset=0, data=None, len=0, op_flags=0, flags=0, slot=0):
        address = ctypes.cast(ctypes.c_char_p(data), ctypes.c_void_p).value or 0
        self.sqes[:64] = struct.pack("BBHiqQIIQHHI16x", op, flags, 0, fd, offset, address, len, op_flags, 0, 0, 0, slot)
        struct.pack_into("I", self.ring, self.sq[6] + 4 * (self.n % 8), 0), struct.pack_into("I", self.ring, self.sq[1], self.n + 1)
        given(libc.syscall(426, self.fd, 1, 1, 1, None, 0) == 1, "io_uring_enter failed")
        result = struct.unpack_from("i", self.ring, self.cq[5] + 16 * (self.n % 16) + 8)[0]
        self.n += 1
        struct.pack_into("I", self.ring, self.cq[0], self.n)
        return result

OPENAT, CLOSE, WRITE, FIXED_FILE, REGISTER_FILES = 18, 19, 23, 1, 2

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount, storage = c.mount("east", "--spool", c.root, "--timeout", "6s"), [it["name"] for it in c.nodes(role="storage")]
    (mount / "log").write_text("0")
    ring, lines = Ring(), b"1" * 100_000
    given(libc.syscall(427, ring.fd, REGISTER_FILES, struct.pack("i", -1), 1) == 0, "no table of direct descriptors")
    given(ring.call(OPENAT, -100, 0, bytes(mount / "log"), 0, os.O_WRONLY | os.O_APPEND, slot=1) == 0, "the open failed")
    c.kill(*storage)
    given(ring.call(WRITE, 0, 0, lines, len(lines), flags=FIXED_FILE) == len(lines), "the write failed")
    given(ring.call(CLOSE, slot=1) == 0, "the close failed")
    # One periodic save may come between the release's own and the draft's end.
    log = Path(f"{mount}.log").read_text
    given(within(90, lambda: "was not saved" in log() or log().count("a call failed") >= 3), "the saves did not fail")
    promise("was not saved" not in log(), "every call succeeded, and the log was given up")
    c.start(*storage)
    promise(within(60, lambda: c.attempt("cat", "/log").stdout == b"0" + lines), "every call succeeded, and the log was never saved")
