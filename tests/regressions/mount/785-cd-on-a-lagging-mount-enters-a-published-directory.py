#!/usr/bin/env python3
"""P2: after `mv /stage /published` has returned, `cd /stage && rm f` on a mount in another region cannot touch /published/f.

Instead `cd` is a read, which may lag, and a working directory stays with its directory.
"""
import subprocess
from rig import Cluster, promise

with Cluster("--regions", 2, "--meta-nodes", 3, "--storage-nodes", 3, "--shards", 8, "--rtt", 600) as c:
    east, west = c.mount("east"), c.mount("west")
    for n in range(5):
        (east / f"stage{n}").mkdir(), (east / f"stage{n}" / "f").write_text("result"), c.run("sync", region="west")
        shell = subprocess.Popen(["sh", "-c", f"read go; cd {west}/stage{n} && rm f"], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
        (east / f"stage{n}").rename(east / f"published{n}")
        shell.communicate(b"go\n")
        promise((east / f"published{n}" / "f").exists(), "`cd /stage && rm f` began after the move, and removed /published/f")
    print("ok")
