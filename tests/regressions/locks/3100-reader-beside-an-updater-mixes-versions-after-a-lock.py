#!/usr/bin/env python3
"""Owed (M7, P3): a reader keeps the version that it opened, or gets an error.

Instead, if its parent has the file open with O_RDWR, it shares the parent's kernel inode, in case both map it. After a sibling's lock has
moved that to a rewrite, fstat gives the reader the new length, and sendfile the new bytes that the sibling has cached.
CONTROL=1 leaves out the lock.
"""

import os
import subprocess
import sys

from rig import Cluster, given, promise

READER = """
import os
fd, out = os.open('f', os.O_RDONLY), os.memfd_create('copy')
os.write(out, os.read(fd, 4096)), print(flush=True), input()
try:
    while os.sendfile(out, fd, None, 1 << 20): pass
except OSError:
    os.write(out, os.read(fd, 1 << 20))
copy = os.pread(out, 1 << 20, 0)
print(copy.count(b'o'), copy.count(b'n'), os.fstat(fd).st_size)
"""
SIBLING = """
import fcntl, os
fd = os.open('f', os.O_RDWR)
print(flush=True), input()
os.environ.get('CONTROL') or fcntl.flock(fd, fcntl.LOCK_SH)
os.sendfile(os.memfd_create('copy'), fd, 0, 1 << 20)
print(flush=True), input()
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mount = c.mount()
    c.run("put", "-", "/f", data=b"o" * 20_000)
    parent = os.open(mount / "f", os.O_RDWR)
    reader, sibling = (
        subprocess.Popen([sys.executable, "-c", it], cwd=mount, stdin=-1, stdout=-1, bufsize=0)
        for it in (READER, SIBLING)
    )
    given(reader.stdout.readline() and sibling.stdout.readline(), "a child failed")
    c.run("put", "--replace", "-", "/f", data=b"n" * 9_000)
    sibling.stdin.write(b"\n")
    given(sibling.stdout.readline(), "the sibling failed")
    old, new, size = map(int, reader.communicate(b"\n")[0].split())
    sibling.communicate(b"\n")
    promise(
        (old, new, size) == (20_000, 0, 20_000), f"the copy has {old} old bytes and {new} new, and fstat says {size}"
    )
    print("held")
