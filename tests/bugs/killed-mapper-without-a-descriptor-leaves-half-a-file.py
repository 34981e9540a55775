#!/usr/bin/env python3
"""Owed (M2): a killed writer never leaves half of a private file under the name, and one that exits has saved.

Instead: it did by a mapping whose descriptor it had closed, if all its pages had been written back. Needs Linux 6.15.
"""

import subprocess
import sys

from rig import Cluster, given, promise, within

WRITER = """
import ctypes, os
libc, fd = ctypes.CDLL(None), os.open('f', os.O_RDWR)
libc.mmap.restype = ctypes.c_void_p
pages = (ctypes.c_char * 3).from_address(libc.mmap(None, ctypes.c_size_t(3), 3, 1, fd, ctypes.c_long(0)))
os.close(fd)
pages[:] = b'new'
os.waitpid(os.fork() or os._exit(0), 0)
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    mount = c.mount()
    for name, end, code, owed in [("killed", "os.kill(os.getpid(), 9)", -9, b"old"), ("exits", "", 0, b"new")]:
        (mount / name).mkdir(), (mount / name / "f").write_text("old")
        given(subprocess.run([sys.executable, "-c", WRITER + end], cwd=mount / name).returncode == code, "it failed")
        path = f"/{name}/f"
        is_kept = within(30, lambda: b"new" in (c.run("cat", path), c.attempt("cat", "--unfinished", path).stdout))
        promise(is_kept and c.run("cat", path) == owed, f"the file of a writer that {name} has {c.run('cat', path)}")
