"""O6: `admin drain` and `admin remove` lose nothing, and refuse what would break a promise. primary-region.md: a region
that rejoins keeps its blocks, so the files that only it has can be read again.

After a promotion neither command sees the lost region's disks. For a node there that has the only copy of a listed file,
`drain` says that it "can be switched off", and `remove` takes it out of the cluster. After the rejoin the file is lost.
"""

import contextlib
import os
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4) as c:
    east, west = ([f"{region}-storage-{n}" for n in (1, 2, 3)] for region in ("east", "west"))
    metadata, data = [f"east-meta-{n}" for n in (1, 2, 3)], os.urandom(5000)
    c.kill(*west)
    c.run("put", "-", "/only-in-east", data=data)
    c.run("sync", region="west")
    c.kill(*metadata, *east)
    time.sleep(3)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes", region="west")
    c.start(*west)
    given(b"/only-in-east" in c.attempt("admin", "lost-files", region="west").stdout, "west has the file")
    released = {}
    for node in [] if os.environ.get("CONTROL") else east:
        for verb in ("drain", "remove"):
            with contextlib.suppress(subprocess.TimeoutExpired):
                if (
                    subprocess.run(
                        [BINARY, "admin", verb, node], env=c.env("west"), capture_output=True, timeout=15
                    ).returncode
                    == 0
                ):
                    released.setdefault(node, []).append(verb)
    c.start(*metadata, *(node for node in east if node not in released))
    c.run("admin", "rejoin", "east", "--yes", region="west")
    is_back = within(30, lambda: c.attempt("cat", "/only-in-east", "--timeout", "3s", region="west").stdout == data)
    promise(is_back, f"the file is lost, since these nodes were said to be free to switch off: {released}")
