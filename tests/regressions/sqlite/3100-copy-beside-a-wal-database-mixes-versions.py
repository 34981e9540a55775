#!/usr/bin/env python3
"""Owed (M7, P3): a child that copies its parent's database keeps the version that it opened.

Instead the parent's claim of the WAL index, which brings the database up to date too, moved the child to another machine's commit.
The query is now refused until the child has closed the file.
"""

import contextlib
import fcntl
import os
import subprocess
import sys

from rig import Cluster, given, promise

COPIER = """
import os
fd = os.open('db', os.O_RDONLY)
head = os.read(fd, 4096)
print(flush=True), input()
print((head + os.read(fd, 1 << 20)).count(b'o'), os.fstat(fd).st_size)
"""
INDEX_BYTE = 1, 128


def claims(index: int) -> bool:
    with contextlib.suppress(OSError):
        return fcntl.lockf(index, fcntl.LOCK_EX | fcntl.LOCK_NB, *INDEX_BYTE) is None
    return False


# No query can be stopped between its lock on the database and that on the index, so this makes SQLite's calls.
with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mount = c.mount()
    c.run("put", "-", "/db", data=b"o" * 20_480), c.run("put", "-", "/db-shm")
    database, index = (os.open(mount / name, os.O_RDWR | os.O_NOFOLLOW) for name in ("db", "db-shm"))
    copier = subprocess.Popen([sys.executable, "-c", COPIER], cwd=mount, stdin=-1, stdout=-1)
    given(copier.stdout.readline(), "the child failed")
    c.run("put", "--replace", "-", "/db", data=b"n" * 8192)
    claims(index)
    copied = copier.communicate(b"\n")[0].split()
    promise(copied == [b"20480"] * 2, f"the copy's old bytes and the length are {copied}")
    promise(any(claims(index) for _ in range(20)), "the index cannot be claimed after the copy")
    promise(os.pread(database, 1 << 20, 0) == b"n" * 8192, "the claim has not brought the database up to date")
    print("held")
