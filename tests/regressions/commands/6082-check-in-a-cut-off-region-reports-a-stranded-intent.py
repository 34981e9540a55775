"""Owed (P5a; operations.md): reads go on in a cut, and `check` exits with 1 only for a problem of the tree.

Instead, a move that was under way when the region was cut off is called a stranded intent, which the manual says is a
bug to report. The primary has settled it long since.

With CONTROL=1 the moves end before the cut.
"""

# Needs 3 cores, since moves run without a pause.
import os
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

MOVES = [BINARY, "bench", "op", "move", "--in-flight", "16", "--clients", "4", "--duration", "60s"]

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 4, "--rtt", 40) as c:
    began = time.monotonic()
    while time.monotonic() < began + 70:
        load = subprocess.Popen(MOVES, env=c.env(), stdout=subprocess.DEVNULL)
        time.sleep(4)
        if os.environ.get("CONTROL") == "1":
            load.kill(), time.sleep(1), c.run("sync", region="west")
        c.dev("cut", "west")
        load.kill(), load.wait(), time.sleep(1)
        checked = c.attempt("check", "--timeout", "4s", region="west")
        c.run("check")
        promise(checked.returncode != 1, f"the tree is sound, and the west says: {checked.stdout.decode().strip()}")
        c.dev("heal")
        given(within(90, lambda: c.attempt("sync", region="west").returncode == 0), "the cut does not end")
