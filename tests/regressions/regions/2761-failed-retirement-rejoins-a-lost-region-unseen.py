"""Owed (F7, P6d): only `admin rejoin` lets a lost region back in, once it has listed and exported what that region alone has.

Instead, a `retire-region` that is still waiting when its region is given up fails, and "undoes" itself by making that region active. The region then erases
the last copy of the lost primary's writes, and `rejoin --export` has nothing to export. CONTROL=1 ends the retirement before the promotion.
"""

import os
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

EAST = [f"east-{kind}-{n}" for kind in ("meta", "storage") for n in (1, 2, 3)]
WEST_STORAGE = [f"west-storage-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 3, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    # West has a backlog, which the retirement waits for.
    c.kill(*WEST_STORAGE)
    c.run("put", "-", "/backlog", data=os.urandom(5000))
    retire = subprocess.Popen([BINARY, "admin", "retire-region", "north", "--timeout", "20s"], env=c.env("west"))
    try:
        is_retiring = lambda: c.attempt("put", "--replace", "-", "/probe", region="north").returncode == 69
        given(within(15, is_retiring), "the retirement did not begin")
        time.sleep(3)
        c.dev("cut", "west")
        c.run("put", "-", "/late", data=b"late")
        given(within(10, lambda: c.attempt("cat", "/late", region="north").stdout == b"late"), "north does not show it")
        c.kill(*EAST)
        if os.environ.get("CONTROL") == "1":
            retire.kill()
        c.run(
            "admin",
            "promote",
            "west",
            "--lost",
            "east",
            "--lost",
            "north",
            "--switched-off",
            "east",
            "--switched-off",
            "north",
            "--yes",
        )
        given(within(60, lambda: retire.poll() is not None), "the retirement has not ended")
    finally:
        retire.kill()
    c.dev("heal")
    done = c.attempt("admin", "rejoin", "north", "--export", c.root / "out", "--yes", region="west")
    within(10, lambda: c.attempt("cat", "/late", region="north").returncode == 1)
    promise(
        (c.root / "out/late").exists(),
        f"rejoin says {done.stderr}, and north now says {c.attempt('cat', '/late', region='north').stderr}",
    )
