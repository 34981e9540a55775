"""Owed (P1, P5): a save that has succeeded can be read back. `go-alone` loses writes only if a region is promoted afterwards.

Instead, `promote` waits silently for the lease after its promotion is chosen for good. The operator interrupts that, since the primary is coming
back, and runs `go-alone`, as `status` suggests. It succeeds with all regions in reach, and the writes that follow are given up by the command
that is to call the change off. CONTROL=1 lets `promote` end.
"""

import os
import signal
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
EAST = [f"east-meta-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 3, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("mkdir", "/d"), c.run("sync", region="west")
    c.kill(*EAST), time.sleep(8)
    promote = subprocess.Popen([BINARY, *"admin promote west --lost east --yes".split()], env=c.env("west"))
    time.sleep(8)
    if not CONTROL:
        promote.send_signal(signal.SIGTERM)
    given(promote.wait() <= 0, "no promotion")
    c.start(*EAST)
    within(10, lambda: b"go-alone" in c.attempt("status").stdout)
    alone = c.attempt("admin", "go-alone")
    wrote = c.attempt("put", "--timeout", "10s", "-", "/d/result", data=b"42")
    moved = c.attempt("admin", "move-primary", "east")
    print(
        "go-alone, put and move-primary exit with",
        alone.returncode,
        wrote.returncode,
        moved.returncode,
        moved.stderr.decode(),
    )
    is_there = lambda: c.attempt("cat", "/d/result", region="west").stdout == b"42"
    promise(
        wrote.returncode != 0 or within(5, is_there),
        "a put was confirmed with all regions in reach, and the cluster lacks it",
    )
