"""F6: `admin lost-files` names the files that no surviving region has, from whichever region it is asked.

Instead, from a lost primary that is up again, it counts that region's copies and names none.
"""

import os

from rig import Cluster, given, promise

EAST = [f"east-meta-{n}" for n in (1, 2, 3)]
WEST_STORAGE = [f"west-storage-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    c.kill(*WEST_STORAGE)
    c.run("put", "-", "/file", data=os.urandom(5000))
    c.run("sync", region="west")
    c.dev("cut", "east")
    c.kill(*EAST)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
    c.start(*EAST)
    c.start(*WEST_STORAGE)
    lost = lambda region: c.attempt("admin", "lost-files", "--timeout", "10s", region=region)
    given(b"/file" in lost("west").stdout, "it was not lost")
    done = lost("east")
    promise(b"/file" in done.stdout, f"it exits with {done.returncode}: {done.stdout + done.stderr}")
