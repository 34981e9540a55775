"""F6: `admin lost-files` names exactly the listed files that cannot be read.

Of the files that share lost bytes, as copies or links, it names only one.
"""

import os

from rig import Cluster, given, promise

CONTROL, R = bool(os.environ.get("CONTROL")), os.urandom
EAST = [f"east-{kind}-{n}" for kind in ("meta", "storage") for n in (1, 2, 3)]
WEST_DISKS = [f"west-storage-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8) as c:
    c.kill(*WEST_DISKS)  # so that the next bytes are not copied
    paths, data = ["/a", "/copy", "/b", "/link"], R(500_000)
    for verb, old, new in (("cp", "/a", "/copy"), ("ln", "/b", "/link")):
        c.run("put", "-", old, data=data)
        c.run("put", "-", new, data=data) if CONTROL else c.run(verb, old, new)
    c.run("sync", region="west")
    c.kill(*EAST)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
    c.start(*WEST_DISKS)
    lost = {it["path"]: it for it in c.json("admin", "lost-files", region="west")}
    for path in paths:
        given(c.attempt("cat", path, "--timeout", "1s", region="west").returncode == 75, f"{path!r} can be read")
    promise(set(lost) == set(paths), f"{paths} cannot be read, but lost-files names only {sorted(lost)}")
