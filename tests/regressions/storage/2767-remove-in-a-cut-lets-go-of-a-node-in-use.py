"""Owed (O6, E3): `admin remove` refuses a node that has volumes, and says that one "can be switched off" only if it has left the cluster.

Instead, from a region that is cut off, it says so of any node that was added since the cut, exits with 0, and deletes the node's file with its key.
The node is in the cluster and holds files. CONTROL=1 leaves out the cut.
"""

import os

from rig import Cluster, given, promise, within

NEW, EAST = "east-storage-4", [f"east-meta-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    address = c.run("dev", "address", c.dir, "east").decode().strip()
    c.run("sync", region="west")
    if os.environ.get("CONTROL") != "1":
        c.dev("cut", "west")
    c.run("admin", "add", NEW, address, "--disk", f"../data/{NEW}/disk-1:1GiB")
    c.start(NEW)
    volumes = lambda: sum(it["volumes"] for it in c.json("admin", "disks") if it["node"] == NEW)
    given(within(40, volumes), "the new node got no volume")
    # The relay does not cut off the command itself.
    c.kill(*EAST)
    done = c.attempt("admin", "remove", NEW, "--timeout", "10s", region="west")
    c.start(*EAST)
    has_file = (c.dir / "nodes" / f"{NEW}.toml").exists()
    promise(
        done.returncode != 0 and has_file,
        f"it exits with {done.returncode}: {done.stdout}; the node has {volumes()} volumes; its file is still there: {has_file}",
    )
