"""Owed (W9; quotas.md: "A quota limits the bytes and the files below a directory, for every writer"): a tree that does not fit
cannot be moved in.

Instead, if it takes the place of an empty directory, it is not measured at all. Nor does the move wait until it is counted.

With CONTROL=1 the name is free.
"""

import os

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
LIMIT = 1000

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("mkdir", "/team", "/data"), c.run("quota", "set", "/team", "--bytes", LIMIT)
    for n in range(10):
        c.run("put", "-", f"/data/{n}", data=b"x" * 500)
    if not CONTROL:
        c.run("mkdir", "/team/data")
    moved = c.attempt("mv", "/data", "/team/")
    given(moved.returncode == 0 or b"quota" in moved.stderr, moved.stderr.decode())
    given(within(30, lambda: not c.json("quota", "list")[0]["counting"]), "it is still counting")
    promise(
        moved.returncode != 0, f"5,000 bytes were moved into a quota of {LIMIT}:\n{c.run('quota', 'list').decode()}"
    )
    # One that fits may, and so may an empty one.
    c.run("mkdir", "/small", "/empty", "/team/small", "/team/empty"), c.run("put", "-", "/small/f", data=b"x" * 500)
    for path in "/small", "/empty":
        moved = c.attempt("mv", path, "/team/")
        promise(moved.returncode == 0, f"{path} fits, and was refused: {moved.stderr.decode()}")
    promise((used := c.json("quota", "list")[0]["bytes"]) == 500, f"{used} bytes are counted, and not 500")
    print("held")
