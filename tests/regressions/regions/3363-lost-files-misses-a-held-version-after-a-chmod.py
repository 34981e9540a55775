"""Owed (F6): `lost-files` gives each lost file's last readable version, which is kept however long ago it was replaced.

Instead, if the lost replacement was given a mode (or an attribute, a link or an append), LAST READABLE is "-" once the retention has
passed, though the version is there. CONTROL=1 leaves the `chmod` out.
"""

import os
import time
from datetime import UTC, datetime

from rig import Cluster, given, promise, within

IS_CONTROL = os.environ.get("CONTROL") == "1"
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
    if not IS_CONTROL:
        c.run("chmod", "600", "/runs/model")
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
    is_kept = c.attempt("cat", "--at", before, "/runs/model", "--timeout", "8s", region="west").stdout == good
    promise(when, f"lost-files knows no readable version, and the old one {'can' if is_kept else 'cannot'} be read")
    read = c.attempt("cat", "--at", when, path, "--timeout", "8s", region="west")
    promise(
        read.stdout == good,
        f"lost-files names {path} at {when}, but a read of that says {read.stderr.decode().strip()!r}",
    )
