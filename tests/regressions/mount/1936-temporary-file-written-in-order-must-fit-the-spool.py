"""M16: "A file that is written in order need not fit in the spool, unless an upload or a save fails."

`tempfile.TemporaryFile` removes its file as soon as it is open. 48 MiB that are written to it in order give ENOSPC with
a spool of 16 MiB.

CONTROL=1: the file keeps its name.
"""

import os
import subprocess
import tempfile

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    (spool := c.root / "spool").mkdir()
    given(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", spool]).returncode == 0, "no small spool")
    try:
        make = tempfile.NamedTemporaryFile if os.environ.get("CONTROL") else tempfile.TemporaryFile
        with make(dir=c.mount("east", "--spool", spool)) as file:
            for _ in range(48):
                file.write(os.urandom(1 << 20))
    except OSError as error:
        promise(False, f"a file that is written in order gives: {error}")
    finally:
        subprocess.run(["umount", "-l", spool])
