"""Owed (F7): `admin rejoin --export` copies out what the lost region alone acknowledged, and lets it back in.

Instead, one user's file with a path of over 4,096 bytes cannot be exported, and the rejoin is refused, even with `--lose-files`. CONTROL=1 makes the path shorter.
"""

import os
import subprocess

from rig import Cluster, given, promise, within

IS_CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    deep = f"/{'d' * 200}" * (5 if IS_CONTROL else 21)
    c.run("mkdir", "-p", deep)
    c.run("sync", region="west")
    c.dev("cut", "east")
    c.run("put", "-", f"{deep}/file", data=b"late")
    promote = lambda: c.attempt("admin", "promote", "west", "--lost", "east", "--yes", region="west").returncode == 0
    given(within(40, promote), "no promotion")
    c.dev("heal")
    done = c.attempt("admin", "rejoin", "east", "--export", c.root / "out", "--yes", "--lose-files", region="west")
    subprocess.run(["rm", "-rf", c.root / "out"])
    promise(done.returncode == 0, f"it exits with {done.returncode}: ...{done.stderr[-150:]}")
