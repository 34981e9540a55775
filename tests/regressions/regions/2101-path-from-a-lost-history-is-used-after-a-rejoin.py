"""Owed (F5, P12, E3): an old primary that returns changes nothing in the survivors, and no write goes by a stale path.

Instead a client of the lost region keeps the paths that it cached while it was cut off, and its first call after `admin rejoin` is served by them.
There /live had been renamed to /trash. Removing /trash/file, which the cluster has never had, succeeds and removes /live/file.
"""

import contextlib
import os
import time

import fsspec
from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16) as c:
    east = fsspec.filesystem("tidewater", cluster=c.dir / "cluster.toml", region="east")
    east.pipe_file("/live/file", b"old")
    c.run("sync", region="west")
    c.dev("cut", "east")
    time.sleep(15)
    east.rename("/live", "/trash")
    given(east.ls("/trash", detail=False) == ["/trash/file"], "the old primary did not go on")
    given(
        within(
            60, lambda: c.attempt("admin", "promote", "west", "--lost", "east", "--yes", region="west").returncode == 0
        ),
        "no promotion",
    )
    c.run("put", "--replace", "-", "/live/file", data=b"precious", region="west")
    time.sleep(20)
    c.dev("heal")
    c.run("admin", "rejoin", "east", "--export", c.root / "out", "--yes", region="west")
    c.run("admin", "wait-healthy", "--timeout", "90s", region="west")
    given(c.attempt("stat", "/trash").returncode == 1, "east still has its own history")
    if CONTROL:
        east.exists("/")
        time.sleep(1)
    with contextlib.suppress(FileNotFoundError):
        east.rm_file("/trash/file")
    promise(
        c.attempt("cat", "/live/file", region="west").stdout == b"precious",
        "removing /trash/file has removed /live/file",
    )
