"""Owed (M16, mounting.md): "A file that is written in order need not fit" in the spool, and unsaved bytes are lost only "if the mount
is down, or cannot store them, until they are older than `abandon_after`".

Instead, with no fault: a job keeps its output open for longer than `abandon_after`, a day by default. The spool has a copy, so the
mount lets the cluster erase what it has uploaded. The file then grows beyond half of the spool's free room, and the mount drops that
copy too. Every write has succeeded, the close gives EIO, and the bytes are nowhere. CONTROL=1 leaves `abandon_after` at a day.
"""

import os
import subprocess
import time

from rig import Cluster, given, promise, within

MIB = 1 << 20
IS_CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 6, "--shards", 2, "--scrub-period", "10s") as c:
    c.run("admin", "set", "--abandon-after", "24h" if IS_CONTROL else "20s")
    spool = c.root / "spool"
    spool.mkdir()
    given(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", spool]).returncode == 0, "no tmpfs")
    try:
        mount, data = c.mount("east", "--spool", spool), os.urandom(124 * MIB)
        output = os.open(mount / "output", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)

        def write(first, last):
            for at in range(first * MIB, last * MIB, MIB):
                os.write(output, data[at : at + MIB])

        def stored():
            du = subprocess.run(["du", "-scm", *(c.dir / "data").glob("*storage*")], capture_output=True, text=True)
            return int(du.stdout.split()[-2])

        write(0, 64)
        time.sleep(5)
        # A mount that keeps its upload alive never lets this come true.
        within(5 if IS_CONTROL else 55, lambda: time.sleep(1) or stored() < 32)
        try:
            write(64, 124)
            time.sleep(5)
            os.close(output)
        except OSError as error:
            promise(False, f"with no fault, a file that is written in order is not saved: {error}")
        promise(c.run("cat", "/output") == data, "the file has other bytes")
        print("held")
    finally:
        subprocess.run(["umount", "-l", spool])
