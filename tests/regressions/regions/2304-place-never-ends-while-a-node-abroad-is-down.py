"""O6: `admin place` moves the shards, and can be run again. While another region is lost, "the primary and any third
region go on as before" (operations.md).

One metadata node of west is down. In east, where all are well, `place` joins two replica sets into one of five. It waits
for ever at "groups are left to move": the node that is to go keeps its leaderships, and so its votes.
"""

import os
import subprocess
import time

from rig import BINARY, Cluster, promise, within

with Cluster("--regions", 2, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 3, "--shards", 16) as c:
    if not os.environ.get("CONTROL"):
        c.kill("west-meta-6")
    time.sleep(4)
    five = ",".join(f"east-meta-{n}" for n in (1, 2, 4, 5, 6))
    place = subprocess.Popen([BINARY, "admin", "place", five], env=c.env(), stderr=subprocess.PIPE, text=True)
    within(60, lambda: place.poll() is not None)
    place.kill()
    said = place.communicate()[1].splitlines()[-1:]
    leading = {node["name"]: node["leading"] for node in c.json("status")["nodes"] if node.get("leading")}
    promise(place.returncode == 0, f"after 60 s it says {said}, and the groups are led by {leading}")
