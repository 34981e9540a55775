"""F6: `admin lost-files` names each file with its last readable version, which is kept.

If only an append was lost, it knew no such version once the retention period had passed.
"""

import os
import time

import fsspec
from rig import Cluster, given, promise, within

PARTS = [os.urandom(5000) for _ in range(3)]
EAST = [f"east-{kind}-{n}" for kind in ("meta", "storage") for n in (1, 2, 3)]
WEST_DISKS = [f"west-storage-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--retention", "1s") as c:
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"), region="east")
    for part in PARTS:
        if part is PARTS[-1]:
            c.run("sync", "--contents", region="west")
            c.kill(*WEST_DISKS)
            time.sleep(2)
            before = time.strftime("%FT%TZ", time.gmtime())
            time.sleep(1)
        with fs.open("/log", "ab") as log:
            log.write(part)
    given(within(60, lambda: c.attempt("cat", "--at", before, "/log").returncode == 1), "the history is not pruned")
    c.run("sync", region="west")
    c.kill(*EAST)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
    c.start(*WEST_DISKS)

    [lost] = c.json("admin", "lost-files", region="west")
    promise(lost["last_readable"], "lost-files knows no readable version")
    c.run("restore", "--at", lost["last_readable"], "/log", region="west")
    promise(c.run("cat", "/log", region="west") == b"".join(PARTS[:2]), "that is not the last readable version")
