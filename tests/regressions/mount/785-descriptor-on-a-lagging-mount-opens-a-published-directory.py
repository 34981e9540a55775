#!/usr/bin/env python3
"""P2: after `mv /stage /published` has returned, a descriptor that another region then opens for /stage cannot remove /published/f.

Instead an open of a directory to read it could lag, and a descriptor that was never listed stayed with its directory.
"""
import contextlib, os
from rig import Cluster, promise

with Cluster("--regions", 2, "--meta-nodes", 3, "--storage-nodes", 3, "--shards", 8, "--rtt", 600) as c:
    east, west = c.mount("east"), c.mount("west")
    for n in range(5):
        (east / f"stage{n}").mkdir(), (east / f"stage{n}" / "f").write_text("result"), c.run("sync", region="west")
        (east / f"stage{n}").rename(east / f"published{n}")
        with contextlib.suppress(OSError):
            os.unlink("f", dir_fd=os.open(west / f"stage{n}", os.O_RDONLY))
        promise((east / f"published{n}" / "f").exists(), "an open of /stage began after the move, and its descriptor removed /published/f")
    print("ok")
