"""Owed (P5, F7, H1): with three regions the old primary has stopped before the new one begins, and `rejoin` gives up nothing unseen.

Instead, after `promote` has returned, `admin set --retention` exits with 0 in the cut-off old primary, which has no lease and refuses other
writes. `rejoin` does not mention it, and the shorter retention stays in force. CONTROL=1 ends the cut first.
"""

import os
import shutil
import signal
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
EAST = [f"east-meta-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 3, "--storage-nodes", 0, "--shards", 2, "--retention", "2s") as c:
    shutil.copy(c.dir / "cluster.toml", c.root / "east.toml")
    in_east = lambda *words: c.attempt("--cluster", c.root / "east.toml", *words, "--timeout", "8s")
    c.run("mkdir", "/d"), c.run("sync", region="west"), c.run("sync", region="north")
    c.dev("cut", "east"), time.sleep(8)
    # `dev cut` does not hold for commands, so the east is paused for as long as this one runs.
    [c.signal(name, signal.SIGSTOP) for name in EAST]
    c.run("admin", "promote", "west", "--lost", "east", "--yes", "--timeout", "90s", region="west")
    [c.signal(name, signal.SIGCONT) for name in EAST]
    if CONTROL:
        c.dev("heal")
    time.sleep(6)
    given(in_east("mkdir", "/x").returncode != 0, "the east has not stopped")
    done = in_east("admin", "set", "--retention", "30d")
    c.dev("heal")
    listed = c.run("admin", "rejoin", "east", "--export", c.root / "out", "--yes", region="west")
    print(f"admin set exits with {done.returncode}, and rejoin lists {listed}")
    if done.returncode == 0:
        c.run("put", "-", "/d/f", data=b"42", region="west"), c.run("rm", "/d/f", region="west")
        within(20, lambda: b"saved" not in c.attempt("history", "/d/f", region="west").stdout)
        back = c.attempt("restore", "/d/f", region="west")
        promise(
            back.returncode == 0,
            f"a retention of 30 days was confirmed, and seconds after a removal: {back.stderr.decode()}",
        )
