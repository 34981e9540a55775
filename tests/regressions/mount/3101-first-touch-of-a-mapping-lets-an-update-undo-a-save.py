#!/usr/bin/env python3
"""Owed (M5, M7): an update that was worked out from an old version never goes into a newer one.

Instead the first touch of a child's mapping moved its parent's descriptor to the newest version, though the parent had read the old one,
and neither maps nor locks. So another client's confirmed save was undone, with no error. A parent that can read shares the pages,
so its child maps the version that both have opened. CONTROL=1: the child touches nothing.
"""

import errno
import os
import subprocess
import sys

from rig import Cluster, given, promise

CHILD = """
import mmap, os, sys
pages = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
print(flush=True), input()
assert os.environ.get('CONTROL') or pages[:] == sys.argv[2].encode()
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    mount = c.mount()
    for name, mode, mapped in ("updated", os.O_RDWR, "1"), ("written", os.O_WRONLY, "7"):
        c.run("put", "-", f"/{name}", data=b"1")
        file = os.open(mount / name, mode)
        count = int(os.read(file, 9) if mode == os.O_RDWR else (mount / name).read_bytes())
        child = subprocess.Popen([sys.executable, "-c", CHILD, name, mapped], cwd=mount, stdin=-1, stdout=-1)
        child.stdout.readline()
        c.run("put", "--replace", "-", f"/{name}", data=b"7")
        child.communicate(b"\n")
        given(child.returncode == 0, "the child failed")
        try:
            os.pwrite(file, b"%d" % (count + 1), 0), os.fsync(file)
        except OSError as error:
            given(error.errno == errno.ESTALE, f"the save gave {error}")
        promise(c.run("cat", f"/{name}") == b"7", "a writer that had read 1 has saved 2 over another's 7")
    print("held")
