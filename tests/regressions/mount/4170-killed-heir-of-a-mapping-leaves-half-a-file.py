"""Owed (M2, M18): a killed writer never leaves half of a mapped file under the name.

Instead, it does if it has inherited only the mapping, has outlived the opener, and has no changed pages at its death.
"""

import subprocess
import sys

from rig import Cluster, given, promise, within

WRITER = """
import ctypes, os, time
libc, fd, parent = ctypes.CDLL(None), os.open("f", os.O_RDWR), os.getpid()
libc.mmap.restype = ctypes.c_void_p
pages = (ctypes.c_char * 3).from_address(libc.mmap(None, ctypes.c_size_t(3), 3, 1, fd, ctypes.c_long(0)))
os.close(fd)
assert pages[:] == b"old"
os.fork() and os._exit(0)
while os.getppid() == parent:
    time.sleep(0.01)
pages[:] = b"new"
# The end of a child's mapping has the kernel write the pages back.
os.waitpid(os.fork() or os._exit(0), 0)
print("stored", flush=True), os.kill(os.getpid(), 9)
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    ((mount := c.mount()) / "f").write_text("old")
    done = subprocess.run([sys.executable, "-c", WRITER], cwd=mount, capture_output=True)
    given(done.stdout == b"stored\n", done.stderr)
    promise(not within(10, lambda: c.run("cat", "/f") != b"old"), "the killed heir's bytes were saved")
