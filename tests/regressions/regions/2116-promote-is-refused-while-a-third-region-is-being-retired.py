"""primary-region.md: when the primary is gone, `admin promote` needs only most of each replica set in the other regions.

The primary is lost while west is being retired. North is well and active, but west has come half a second
further. `promote north` then picks west to go first, finds that it cannot be the primary, and refuses for good.
"""

import os
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

with Cluster("--regions", 3, "--storage-nodes", 3, "--shards", 4) as c:
    # The retirement is given a file to wait for. In a large cluster it takes days anyway.
    c.kill(*(f"{region}-storage-{n}" for region in ("east", "north") for n in (1, 2, 3)))
    c.run("put", "-", "/file", data=b"x" * 5000, region="west")
    if not os.environ.get("CONTROL"):
        retiring = subprocess.Popen(
            [BINARY, "admin", "retire-region", "west"],
            env=c.env(),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        has_begun = within(20, lambda: c.attempt("touch", "/probe", "--timeout", "2s", region="west").returncode != 0)
        retiring.kill()
        given(has_begun, "the retirement did not begin")
    c.run("sync", region="north")
    time.sleep(2)
    north = [f"north-meta-{n}" for n in (1, 2, 3)]
    c.kill(*north)
    time.sleep(0.5)
    c.kill(*(f"east-meta-{n}" for n in (1, 2, 3)))
    for node in north:
        c.dev("start", node, "--unattended")
    time.sleep(3)
    promoted = c.attempt("admin", "promote", "north", "--lost", "east", "--yes", region="north")
    promise(promoted.returncode == 0, f"promote north says {promoted.stderr.decode().strip()!r}")
