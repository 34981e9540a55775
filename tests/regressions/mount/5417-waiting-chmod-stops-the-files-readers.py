"""M30: with `--wait-for-primary` a write waits for the end of an outage, "and reads go on meanwhile". So says P5a.

One process calls `utime` (or `chmod`, `truncate`, `setxattr`) on a file in a cut, and waits. Linux has the file locked for that, so
every reader that seeks to its end, as those of zip and Parquet do, hangs until the cut is over.
"""

import os
import subprocess
import sys
import time
import zipfile

from rig import Cluster, given, promise, within

with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16) as c:
    west = c.mount("west", "--wait-for-primary", "30m")
    with zipfile.ZipFile(west / "data.zip", "w") as archive:
        archive.writestr("a", "rows")
    (west / "other").touch()
    c.dev("cut", "west")
    time.sleep(8)
    writer = subprocess.Popen(["chmod", "640", west / ("other" if os.environ.get("CONTROL") else "data.zip")])
    time.sleep(3)
    reader = subprocess.Popen([sys.executable, "-m", "zipfile", "-t", west / "data.zip"], stdout=subprocess.DEVNULL)
    has_read = within(40, lambda: reader.poll() is not None)
    c.dev("heal")
    given(reader.wait(60) == 0, "the reader failed")
    writer.wait(60)
    promise(
        has_read,
        "a reader of a zip file hung for 40 s, until the end of the cut, behind another process's waiting chmod",
    )
