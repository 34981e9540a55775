"""Owed (M2, M18): a killed writer never leaves half of a mapped file under the name.

Instead it does before Linux 6.15, if it has no descriptor and no changed page left, and is reaped before the mount has read
the release. Here a seccomp filter takes the mount's pidfds away, and a pause makes it lose that race.
"""

import os
import signal
import subprocess
import sys

from rig import Cluster, given, promise, within

WITHOUT_PIDFDS = """
import ctypes, errno, os, struct, sys
PIDFD_OPEN, FAIL, ALLOW = 434, 0x50000 | errno.ENOSYS, 0x7FFF0000
steps = [(0x20, 0, 0, 0), (0x15, 0, 1, PIDFD_OPEN), (6, 0, 0, FAIL), (6, 0, 0, ALLOW)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in steps))
assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0
os.execv(sys.argv[1], sys.argv[1:])
"""
WRITER = """
import ctypes, os
libc, fd = ctypes.CDLL(None), os.open("f", os.O_RDWR)
libc.mmap.restype = ctypes.c_void_p
pages = (ctypes.c_char * 3).from_address(libc.mmap(None, ctypes.c_size_t(3), 3, 1, fd, ctypes.c_long(0)))
os.close(fd)
pages[:] = b"new"
# The end of a child's mapping has the kernel write the pages back.
os.waitpid(os.fork() or os._exit(0), 0)
print("stored", flush=True), input()
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    mount = c.mount(under=[sys.executable, "-ISc", WITHOUT_PIDFDS])
    c.run("put", "-", "/f", data=b"old")
    command = [sys.executable, "-ISc", WRITER]
    writer = subprocess.Popen(command, cwd=mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    given(writer.stdout.readline() == b"stored\n", "the writer has failed")
    c.mounts[mount].send_signal(signal.SIGSTOP)
    os.waitpid(c.mounts[mount].pid, os.WUNTRACED)
    writer.kill()
    within(5, lambda: writer.poll() is not None)
    c.mounts[mount].send_signal(signal.SIGCONT)
    promise(not within(10, lambda: c.run("cat", "/f") != b"old"), "the killed mapper's bytes were saved")
