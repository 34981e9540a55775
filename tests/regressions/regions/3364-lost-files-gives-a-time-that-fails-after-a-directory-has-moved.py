"""A limit: after the retention, `get --at` misses a version that is held for a lost file if its directory has moved.

`lost-files` then says that it takes a restore.
"""

import os
import time
from datetime import UTC, datetime

from rig import Cluster, given, promise, within

WEST_STORAGE = [f"west-storage-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 1, "--rtt", 10, "--retention", "3s") as c:
    good = os.urandom(20_000)
    c.run("mkdir", "/runs")
    c.run("put", "-", "/runs/model", data=good)
    c.run("put", "-", "/marker", data=b"its history shows when the retention has passed")
    c.run("sync", "--contents", region="west")
    time.sleep(0.2)
    before = datetime.now(UTC).isoformat()
    c.kill(*WEST_STORAGE)
    c.run("put", "--replace", "-", "/runs/model", data=os.urandom(20_000))
    c.run("mv", "/runs", "/done")
    c.run("rm", "/marker")
    c.run("sync", region="west")
    c.kill(*[it["name"] for it in c.nodes() if it["name"].startswith("east-")])
    c.start(*WEST_STORAGE)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes", region="west")
    is_pruned = lambda: c.attempt("cat", "--at", before, "/marker", region="west").returncode == 1
    given(within(60, is_pruned), "the retention does not pass")

    lost = c.json("admin", "lost-files", "--timeout", "8s", region="west")
    given(len(lost) == 1, f"lost-files names {lost}")
    when, path = lost[0]["last_readable"], lost[0].get("then", lost[0])["path"]
    promise(when, "lost-files knows no readable version")
    read = c.attempt("cat", "--at", when, path, "--timeout", "8s", region="west")
    promise((read.returncode, read.stdout) == (1, b""), f"the read exited with {read.returncode}")
    promise(lost[0].get("only_restorable"), "lost-files does not say that it takes a restore")
    c.run("restore", "--at", when, "/done/model", region="west")
    promise(c.run("cat", "/done/model", region="west") == good, "the restore gave other bytes")
