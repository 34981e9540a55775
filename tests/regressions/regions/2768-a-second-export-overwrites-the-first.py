"""Owed (P6d, F7): what `admin rejoin --export` has copied out is the only copy, and the system never erases that.

Instead, the runbook's command after a second loss silently replaces the first export's file of the same path. CONTROL=1 names another directory.
"""

import os

from rig import Cluster, given, promise, within

IS_CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    versions = [b"only in the first loss", b"only in the second loss"]
    for n, version in enumerate(versions):
        c.run("admin", "move-primary", "east")
        c.run("sync", region="west")
        c.dev("cut", "east")
        c.run("put", "-", "/results", data=version)
        promote = lambda: (
            c.attempt("admin", "promote", "west", "--lost", "east", "--yes", region="west").returncode == 0
        )
        given(within(40, promote), "no promotion")
        c.dev("heal")
        out = c.root / "exports" / f"only-in-east{n * IS_CONTROL}"
        done = c.attempt("admin", "rejoin", "east", "--export", out, "--yes", region="west")
        given(n or done.returncode == 0, f"no first rejoin: {done.stderr}")
    kept = [it.read_bytes() for it in (c.root / "exports").rglob("*") if it.is_file()]
    promise(versions[0] in kept, f"the second rejoin exits with {done.returncode}, and leaves only {kept}")
