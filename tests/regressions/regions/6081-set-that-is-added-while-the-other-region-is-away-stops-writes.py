"""Owed (F5, O4): a primary of two regions goes on taking writes while the other is away, unless a set restarts whole.

Instead, a replica set that is added meanwhile never hears that its epoch goes on: it asks only its own nodes and the
other region. The shards that `admin place` gives it refuse all writes.

With CONTROL=1 the new nodes are started before the other region goes away.
"""

import os
import time

from rig import Cluster, given, promise

OLD, NEW = ([f"east-meta-{n}" for n in numbers] for numbers in ((1, 2, 3), (4, 5, 6)))
WEST = [f"west-meta-{n}" for n in (1, 2, 3)]
CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    c.run("mkdir", *[f"/{n}" for n in range(24)])
    if not CONTROL:
        c.kill(*WEST)
    for name in NEW:
        address = c.run("dev", "address", c.dir, "east").decode().strip()
        c.run("admin", "add", name, address, "--data-dir", c.root / name, "--mark-dir", c.root / f"{name}.mark")
        c.start(name)
    time.sleep(8)
    if CONTROL:
        c.kill(*WEST)
    given(c.attempt("put", "-", "/before").returncode == 0, "the primary takes no writes without the west")
    c.run("admin", "place", ",".join(OLD), ",".join(NEW))
    time.sleep(5)
    puts = [c.attempt("put", "--timeout", "2s", "-", f"/{n}/file") for n in range(24)]
    failed = [it.stderr.decode().strip() for it in puts if it.returncode]
    promise(not failed, f"{len(failed)} of 24 puts fail, and no node has restarted: {failed[:1]}")
