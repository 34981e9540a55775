#!/usr/bin/env python3
"""Owed (M5, M7): an update that was worked out from an old version never goes into a newer one.

Instead the first touch of a child's mapping moved its parent's descriptor to the newest version, though the parent had read the old one,
and neither maps nor locks. So another client's confirmed save was undone, with no error. CONTROL=1: the child touches nothing.
"""

import errno
import os
import subprocess
import sys

from rig import Cluster, given, promise

CHILD = """
import mmap, os
pages = mmap.mmap(os.open('count', os.O_RDWR), 0)
print(flush=True), input()
assert os.environ.get('CONTROL') or pages[:] == b'7'
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("put", "-", "/count", data=b"1")
    mount = c.mount()
    file = os.open(mount / "count", os.O_RDWR)
    count = int(os.read(file, 9))
    child = subprocess.Popen([sys.executable, "-c", CHILD], cwd=mount, stdin=-1, stdout=-1)
    child.stdout.readline()
    c.run("put", "--replace", "-", "/count", data=b"7")
    child.communicate(b"\n")
    given(child.returncode == 0, "the child failed")
    try:
        os.pwrite(file, b"%d" % (count + 1), 0), os.fsync(file)
    except OSError as error:
        given(error.errno == errno.ESTALE, f"the save gave {error}")
    promise(c.run("cat", "/count") == b"7", "a writer that had read 1 has saved 2 over another's 7")
    print("held")
