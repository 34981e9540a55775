"""F6: `admin lost-files` names each file with its last readable version, which is kept.

If the file or a directory above it was renamed after the lost save, it says that there is none.
"""

import os
import time

from rig import Cluster, given, promise

CONTROL, R = bool(os.environ.get("CONTROL")), os.urandom
EAST = [f"east-{kind}-{n}" for kind in ("meta", "storage") for n in (1, 2, 3)]
WEST_DISKS = [f"west-storage-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8) as c:
    good = R(5000)
    c.run("mkdir", "/run")
    c.run("put", "-", "/run/f", data=good)
    c.run("sync", "--contents", region="west")
    time.sleep(1.5)
    then = time.strftime("%FT%TZ", time.gmtime())
    time.sleep(0.5)
    c.kill(*WEST_DISKS)  # so that the next bytes are not copied
    c.run("put", "--replace", "-", "/run/f", data=R(5000))
    path = "/run/f" if CONTROL else "/done/f"
    if not CONTROL:
        c.run("mv", "/run", "/done")
    c.run("sync", region="west")
    c.kill(*EAST)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
    c.start(*WEST_DISKS)
    lost = {it["path"]: it for it in c.json("admin", "lost-files", region="west")}
    given(c.run("cat", "--at", then, "/run/f", region="west") == good, "the old version is gone")
    promise(lost[path]["last_readable"], f"lost-files knows no readable version of {path}, but there is one at {then}")
