"""Owed (P1, P5): with three regions, if the survivors are most of them, the old primary has stopped before the new one begins.

Instead, a primary that retires a region in the first 30 s of a cut counts two regions from then on, and needs no lease. The other two never
hear of that and promote one of theirs. The old primary goes on confirming saves, which are lost. CONTROL=1 leaves out the retirement.
"""

import os
import shutil
import signal
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 3, "--storage-nodes", 0, "--shards", 2) as c:
    shutil.copy(c.dir / "cluster.toml", c.root / "east.toml")
    in_east = lambda *words, **more: c.attempt("--cluster", c.root / "east.toml", *words, **more)
    east, others = (
        [it["pid"] for it in c.nodes(role="meta") if (it["region"] == "east") == is_east] for is_east in (True, False)
    )
    send = lambda pids, number: [os.kill(pid, number) for pid in pids]
    c.run("mkdir", "/d"), c.run("sync", region="west"), c.run("sync", region="north")
    # `dev cut` does not hold for commands, so the far side is paused for as long as one runs.
    c.dev("cut", "east"), send(others, signal.SIGSTOP)
    given(CONTROL or in_east("admin", "retire-region", "north", "--timeout", "5s").returncode == 0, "no retirement")
    send(others, signal.SIGCONT), send(east, signal.SIGSTOP), time.sleep(8)
    c.run("admin", "promote", "west", "--lost", "east", "--yes", "--timeout", "90s", region="west")
    send(east, signal.SIGCONT), time.sleep(6)
    wrote = in_east("put", "--timeout", "10s", "-", "/d/result", data=b"42")
    promise(
        wrote.returncode != 0,
        "after two of three regions had promoted one of theirs, a put in the old primary exited with 0",
    )
