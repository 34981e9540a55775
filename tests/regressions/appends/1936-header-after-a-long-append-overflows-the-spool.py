"""M16, and mounting.md: "The spool needs room for bytes that are written out of order."

A program adds 14 MiB in order to a file of 8 MiB, and then changes 10 bytes of its header. With an empty spool of 4 MiB
that write gives ENOSPC, and nothing is saved.

CONTROL=1: the header is changed first.
"""

import os
import subprocess

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    (spool := c.root / "spool").mkdir()
    given(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", spool]).returncode == 0, "no small spool")
    try:
        c.run("put", "-", "/file", data=os.urandom(8 << 20))
        writes = [(os.urandom(1 << 20), number << 20) for number in range(8, 22)]
        writes.insert(0 if os.environ.get("CONTROL") else len(writes), (b"new header", 0))
        with open(c.mount("east", "--spool", spool) / "file", "r+b") as file:
            for data, offset in writes:
                os.pwrite(file.fileno(), data, offset)
    except OSError as error:
        promise(False, f"with 10 bytes written out of order: {error}")
    finally:
        subprocess.run(["umount", "-l", spool])
