"""Owed (P1, P5, P2): a save that has succeeded can be read back, and a region that cannot reach the primary has its writes refused.

Instead, long after `promote` has returned, the old primary, which is cut off from both other regions, still confirms saves. They are lost.
"""

import os
import shutil
import signal
import time

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 3, "--storage-nodes", 0, "--shards", 2) as c:
    shutil.copy(c.dir / "cluster.toml", c.root / "east.toml")
    c.run("mkdir", "/d"), c.run("sync", region="west"), c.run("sync", region="north")
    c.dev("cut", "east"), time.sleep(8)
    # `dev cut` does not hold for commands, so the east is paused for as long as this one runs.
    voters = [node["name"] for node in c.nodes(region="east", role="meta")]
    [c.signal(name, signal.SIGSTOP) for name in voters]
    c.run("admin", "promote", "west", "--lost", "east", "--yes", "--timeout", "90s", region="west")
    [c.signal(name, signal.SIGCONT) for name in voters]
    if CONTROL:
        c.dev("heal")
    time.sleep(20)
    wrote = c.attempt("--cluster", c.root / "east.toml", "put", "--timeout", "10s", "-", "/d/result", data=b"42")
    c.dev("heal")
    c.run("admin", "rejoin", "east", "--export", c.root / "out", "--yes", region="west")
    read = c.attempt("cat", "/d/result", region="west")
    promise(
        wrote.returncode != 0 or read.stdout == b"42",
        f"20 s after the promotion a put in the old primary exited with 0. After the rejoin: {read.stderr.decode().strip()}",
    )
    print("held")
