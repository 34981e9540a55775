"""Owed (M16; mounting.md): "A file that is written in order need not fit" in the spool.

Instead, once some dozens of open files have a few megabytes each, each write stalls for the whole timeout, and then one fails with
`ENOSPC`, in a cluster that is nearly empty. Those files keep all the mount's memory for unsaved bytes, and nothing sends it until each is
written or closed. Needs root, for a tmpfs.
"""

import os
import subprocess
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
FILES, PIECES, PIECE = 60, 10, os.urandom(1 << 20)

with Cluster("--regions", 1, "--storage-nodes", 6, "--shards", 8) as c:
    spool = c.root / "spool"
    spool.mkdir()
    given(
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", spool]).returncode == 0,
        "cannot mount a tmpfs",
    )
    try:
        mount, files = c.mount("east", "--spool", spool, "--timeout", "3s"), []
        for n in range(FILES):
            files.append(os.open(mount / f"part-{n}", os.O_CREAT | os.O_WRONLY))
            for piece in range(PIECES):
                began, rest = time.monotonic(), PIECE
                try:
                    while rest:
                        rest = rest[os.write(files[-1], rest) :]
                except OSError as error:
                    promise(
                        False,
                        f"write {piece} to file {n} gave '{error.strerror}' after {time.monotonic() - began:.0f} s",
                    )
            if CONTROL:
                os.close(files.pop())
        for file in files:
            os.close(file)
        promise(all(c.run("cat", f"/part-{n}") == PIECE * PIECES for n in range(FILES)), "a file has other bytes")
    finally:
        subprocess.run(["umount", "-l", spool])
