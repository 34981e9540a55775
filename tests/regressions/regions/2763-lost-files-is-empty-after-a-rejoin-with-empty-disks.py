"""Owed (F6): `admin lost-files` names exactly the listed files that cannot be read: those "whose bytes are in no region".

Instead, once a destroyed primary has been rebuilt with empty disks and has rejoined, it names none, since that region once had them.
CONTROL=1 lets the region keep its disks.
"""

import os
import shutil

from rig import Cluster, given, promise

EAST = [f"east-{kind}-{n}" for kind in ("meta", "storage") for n in (1, 2, 3)]
WEST_STORAGE = [f"west-storage-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10, "--repair-grace", "3s") as c:
    c.run("put", "-", "/file", data=os.urandom(5000))
    c.run("sync", "--contents", region="west")
    c.kill(*WEST_STORAGE)
    c.run("put", "--replace", "-", "/file", data=os.urandom(5000))
    c.run("sync", region="west")
    c.kill(*EAST)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
    c.start(*WEST_STORAGE)
    lost = lambda: [it["path"] for it in c.json("admin", "lost-files", "--timeout", "10s", region="west")]
    given(lost() == ["/file"], "it was not lost")
    is_destroyed = os.environ.get("CONTROL") != "1"
    for name in EAST * is_destroyed:
        shutil.rmtree(c.dir / "data" / name)
    c.start(*EAST[:3])
    c.run("admin", "rejoin", "east", "--yes", "--lose-files", "--timeout", "10s", region="west")
    c.start(*EAST[3:])
    c.attempt("admin", "wait-healthy", "--timeout", "20s", region="west")
    reads = [c.attempt("cat", "/file", "--timeout", "4s", region=it).returncode for it in ("east", "west")]
    named = lost()
    promise(
        named == ([] if 0 in reads else ["/file"]), f"reads of /file exit with {reads}, and lost-files names {named}"
    )
