#!/usr/bin/env python3
"""Owed (M18): the end of the last mapping and descriptor saves what was written to a shared mapping.

`munmap` does not wait for that, so a signal just after it looks like one just before it. The bytes must then be saved or
be kept as an unfinished version. Those of a writer that exits must be saved.
"""

import subprocess
import sys

from rig import Cluster, given, promise, within

WRITER = """
import ctypes, os, sys, threading
name, how, end = sys.argv[1:]
def work():
    libc, fd = ctypes.CDLL(None), os.open(name, os.O_RDWR)
    libc.mmap.restype = ctypes.c_void_p
    pages = (ctypes.c_char * 3).from_address(libc.mmap(None, ctypes.c_size_t(3), 3, 1, fd, ctypes.c_long(0)))
    os.close(fd)
    pages[:] = b'new'
    if how == 'clean': os.waitpid(os.fork() or os._exit(0), 0)
    assert libc.munmap(pages, ctypes.c_size_t(3)) == 0
    if end == 'killed': os.kill(os.getpid(), 15)
threading.Thread(target=work).start() if how == 'thread' else work()
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    mount, other = c.mount(), c.mount()
    names = {
        f"{how}{n}{end}": (how, end)
        for how in ("plain", "thread", "clean")
        for n in range(30)
        for end in ("killed", "exits")
    }
    for name, steps in names.items():
        (mount / name).write_text("old")
        given(subprocess.run([sys.executable, "-ISc", WRITER, name, *steps], cwd=mount).returncode <= 0, "it failed")

    def is_kept(name: str) -> bool:
        is_saved = (other / name).read_text() == "new"
        return is_saved or (name.endswith("killed") and c.attempt("cat", "--unfinished", f"/{name}").stdout == b"new")

    lost = lambda: [it for it in names if not is_kept(it)]
    promise(within(8, lambda: not lost()), f"unmapped, and neither saved nor kept: {lost()}")
    print("held")
