#!/usr/bin/env python3
"""Owed: a file that nobody has open holds none of the mount's descriptors, which all users share.

Instead each draft of a killed io_uring writer kept a pidfd until the kernel forgot its inode.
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

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount = c.mount()
    def pidfds():
        links = subprocess.run(["ls", "-l", f"/proc/{c.mounts[mount].pid}/fd"], capture_output=True, text=True).stdout
        return links.count("pidfd")
    before = pidfds()
    for number in range(20):
        (path := mount / str(number)).write_text("old")
        if (child := os.fork()) == 0:
            try:
                ring = Ring()
                assert libc.syscall(427, ring.fd, REGISTER_FILES, struct.pack("i", -1), 1) == 0
                assert ring.call(OPENAT, -100, 0, bytes(path), 0o644, os.O_WRONLY, slot=1) == 0
                ring.call(WRITE, 0, 0, b"new", 3, flags=FIXED_FILE)
                os.kill(os.getpid(), 9)
            finally:
                os._exit(3)
        given(os.waitpid(child, 0)[1] == 9, "the writer failed")
    promise(within(30, lambda: pidfds() <= before), f"the mount has kept {pidfds() - before} pidfds")
