#!/usr/bin/env python3
"""Owed (M5, M7): only a lock of its own process moves a descriptor to a rewrite.

Instead a child's exclusive lock moved those of its parent's that had not read yet, though the child had inherited none. So a reader
got other bytes than its fstat had described, and an outdated update undid a save. CONTROL=1: the child takes no lock.
"""

import errno
import os
import subprocess

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    path = c.mount() / "count"
    c.run("put", "-", "/count", data=b"1")
    count = int(path.read_bytes())
    writer, reader = os.open(path, os.O_WRONLY), os.open(path, os.O_RDONLY)
    size = os.fstat(reader).st_size
    locker = subprocess.Popen(["sh", "-c", 'exec 9>>"$0"; echo; read go && flock 9', path], stdin=-1, stdout=-1)
    locker.stdout.readline()
    c.run("put", "--replace", "-", "/count", data=b"70")
    locker.communicate(b"" if os.environ.get("CONTROL") else b"\n")
    promise((got := os.read(reader, size)) == b"1", f"the reader got {got}, which no version holds")
    try:
        os.pwrite(writer, b"%d" % (count + 1), 0), os.fsync(writer)
    except OSError as error:
        given(error.errno == errno.ESTALE, f"the save gave {error}")
    promise(c.run("cat", "/count") == b"70", "a writer that had started from 1 has saved into another's 70")
    print("held")
