"""`watch --help`: it prints what changes "as it happens". O6: `admin place` lets calls go on.

A watcher waits at two nodes that hold its directory's shard. When `place` gives that shard to another replica set, they
drop it and never tell the calls that wait. So with every node well, the watcher prints nothing for up to a minute.

CONTROL=1 adds the nodes, and leaves `place` out.
"""

import os
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

BOUND = 15

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 4) as c:
    old, new = ([f"east-meta-{n}" for n in numbers] for numbers in [(1, 2, 3), (4, 5, 6)])
    for name in new:
        address = c.run("dev", "address", c.dir, "east").decode().strip()
        c.run("admin", "add", name, address, "--data-dir", c.root / name, "--mark-dir", c.root / f"{name}.mark")
        c.start(name)
    c.run("admin", "wait-healthy")
    logs = {f"/dir{n}": c.root / f"log{n}" for n in range(12)}
    c.run("mkdir", *logs)
    watches = [
        subprocess.Popen([BINARY, "watch", path], env=c.env(), stdout=open(log, "w")) for path, log in logs.items()
    ]
    try:
        silent = lambda word: [path for path, log in logs.items() if word not in log.read_text()]
        given(within(30, lambda: not silent("cursor")), "the watches did not begin")
        time.sleep(1)
        if not os.environ.get("CONTROL"):
            c.run("admin", "place", ",".join(old), ",".join(new))
        c.run("touch", *(f"{path}/new" for path in logs))
        began = time.monotonic()
        if not within(BOUND, lambda: not silent("new")):
            late = silent("new")
            within(90, lambda: not silent("new"))
            promise(
                False,
                f"{len(late)} of {len(logs)} watchers printed a new file only after {time.monotonic() - began:.0f} s",
            )
    finally:
        for watch in watches:
            watch.kill()
