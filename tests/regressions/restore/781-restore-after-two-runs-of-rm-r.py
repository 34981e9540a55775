#!/usr/bin/env python3
"""Owed (H1): `restore` brings back a removed directory.

Instead: if `rm -r` was interrupted and run again, it brings back only what the second run removed. `get -r --at` has the rest.
"""
from rig import *

FILES = 3000

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", 200) as c:
    (c.root / "data").mkdir()
    for n in range(FILES):
        (c.root / f"data/f{n}").touch()
    c.run("put", "-r", c.root / "data", "/data"), c.run("sync", region="west")
    count = lambda: len(c.attempt("ls", "/data").stdout.split())
    first = subprocess.Popen([BINARY, "rm", "-r", "/data"], env=c.env("west"))
    within(60, lambda: count() < FILES)
    first.kill(), first.wait()
    given(0 < count() < FILES, "the removal was not interrupted")
    c.run("rm", "-r", "/data"), c.run("restore", "/data")
    promise(count() == FILES, f"{count()} of {FILES} files came back")
