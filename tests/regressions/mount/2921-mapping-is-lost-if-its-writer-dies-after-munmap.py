#!/usr/bin/env python3
"""Owed (M18): the end of the last mapping and descriptor saves what was written to a shared mapping.

Instead, the whole file is dropped if a signal ends its writer just after the munmap has returned, when that came from a
second thread, or the pages had been written back before. CONTROL=1 has the writer exit.
"""

import subprocess
import sys

from rig import Cluster, given, promise, within

WRITER = """
import ctypes, os, sys, threading
name, how = sys.argv[1:]
def work():
    libc, fd = ctypes.CDLL(None), os.open(name, os.O_RDWR)
    libc.mmap.restype = ctypes.c_void_p
    pages = (ctypes.c_char * 3).from_address(libc.mmap(None, ctypes.c_size_t(3), 3, 1, fd, ctypes.c_long(0)))
    os.close(fd)
    pages[:] = b'new'
    if how == 'clean': os.waitpid(os.fork() or os._exit(0), 0)
    assert libc.munmap(pages, ctypes.c_size_t(3)) == 0
    if not os.environ.get('CONTROL'): os.kill(os.getpid(), 15)
threading.Thread(target=work).start() if how == 'thread' else work()
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    mount, other = c.mount(), c.mount()
    names = {f"{how}{n}": how for how in ("plain", "thread", "clean") for n in range(60)}
    for name, how in names.items():
        (mount / name).write_text("old")
        given(subprocess.run([sys.executable, "-ISc", WRITER, name, how], cwd=mount).returncode <= 0, "it failed")
    lost = lambda: [it for it in names if (other / it).read_text() != "new"]
    promise(within(8, lambda: not lost()), f"unmapped, and never saved: {lost()}")
    print("held")
