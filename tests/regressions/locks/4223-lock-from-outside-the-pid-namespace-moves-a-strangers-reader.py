#!/usr/bin/env python3
"""Owed (M7, P3): a reader that has no part in a lock keeps its version.

Instead all callers outside the mount's pid namespace were taken for one process, so the lock of one moved the descriptors of all.
"""

import contextlib
import fcntl
import os
import subprocess
import sys

from rig import Cluster, given, promise

READER = """
import os
fd = os.open('f', os.O_RDONLY)
head = os.read(fd, 4096)
print(flush=True), input()
print((head + os.read(fd, 1 << 20)).count(b'o'))
"""

given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    # The mount point stays visible here, since the mount keeps this script's namespace of mounts.
    mount = c.mount(under=["unshare", "--pid", "--kill-child"])
    c.run("put", "-", "/f", data=b"o" * 20_000)
    reader = subprocess.Popen([sys.executable, "-c", READER], cwd=mount, stdin=-1, stdout=-1)
    given(reader.stdout.readline(), "the reader failed")
    locked = os.open(mount / "f", os.O_RDONLY)
    c.run("put", "--replace", "-", "/f", data=b"n" * 20_000)
    with contextlib.suppress(OSError):
        fcntl.lockf(locked, fcntl.LOCK_SH)
    old = int(reader.communicate(b"\n")[0])
    promise(old == 20_000, f"the reader got {old} of its 20,000 bytes")
    fcntl.lockf(locked, fcntl.LOCK_SH)
    promise(os.read(locked, 1) == b"n", "with no other reader left, the grant shows the old version")
    print("held")
