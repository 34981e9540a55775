"""Owed (M16, mounting.md): "A file that is written in order need not fit" in the spool, "unless an upload or a save fails".

Instead, with no fault: a job gives its output its final length first, as HDF5 and download tools do, and fills it in order. After half
of `abandon_after`, 12 hours by default, the mount uploads the whole length again, with zeros for what is yet to be written. From
then on every write goes to the spool, until that is full and the file is lost. CONTROL=1 does not set the length first.
"""

import os
import subprocess
import time

from rig import Cluster, given, promise

MIB = 1 << 20

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 6, "--shards", 2) as c:
    c.run("admin", "set", "--abandon-after", "60s")
    spool = c.root / "spool"
    spool.mkdir()
    given(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m", "none", spool]).returncode == 0, "no tmpfs")
    try:
        mount, data = c.mount("east", "--spool", spool), os.urandom(200 * MIB)
        output = os.open(mount / "output", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        if os.environ.get("CONTROL") != "1":
            os.ftruncate(output, len(data))
        try:
            for at in range(0, len(data), MIB):
                os.write(output, data[at : at + MIB])
                if at == 63 * MIB:
                    time.sleep(38)
            os.close(output)
        except OSError as error:
            promise(False, f"with no fault, a file that is written in order fails after {at // MIB} MiB: {error}")
        promise(c.run("cat", "/output") == data, "the file has other bytes")
        print("held")
    finally:
        subprocess.run(["umount", "-l", spool])
