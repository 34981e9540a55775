"""Owed (Z1): `watch` reports only changes that have happened.

Instead, its text form prints names as they are, so a name with a line feed adds a line that says that another file was removed.
CONTROL=1 has a space in place of the line feed.
"""

import os
import subprocess

from rig import BINARY, Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("mkdir", "/inbox")
    c.run("touch", "/inbox/gone", "/inbox/kept")
    log = c.root / "log"
    watch = subprocess.Popen([BINARY, "watch", "/inbox"], env=c.env(), stdout=log.open("w"))
    try:
        given(within(60, lambda: "kept" in log.read_text()), "the watch did not begin")
        c.run("rm", "/inbox/gone")
        given(within(60, lambda: "removed" in log.read_text()), "the watch did not report a removal")
        forged = next(it for it in log.read_text().splitlines() if "removed" in it).replace("gone", "kept")
        c.run("touch", "/inbox/odd" + (" " if os.environ.get("CONTROL") else "\n") + forged)
        given(within(60, lambda: "odd" in log.read_text()), "the watch did not report the new file")
    finally:
        watch.kill()
    promise(forged not in log.read_text().splitlines(), f"the file is there, and `watch` prints the line {forged!r}")
