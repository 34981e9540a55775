"""Owed (P7, N4): a region that catches up after an absence beyond `region_grace` may say "retry", but nothing wrong.

While west is away, east makes directories and then deletes a snapshot. The grace is raised, and one of west's two replica sets catches up.
Instead of "retry", west then denies both the snapshot and the directories. No such state ever was. CONTROL=1 leaves the grace as it was.
"""

import os
import time

from rig import Cluster, given, promise, within

LATE = [f"west-meta-{n}" for n in (4, 5, 6)]
LATER = [f"/d{n}/later" for n in range(16)]  # in many directories, so that some are on each shard

with Cluster(
    "--regions", 2, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 0, "--shards", 2, "--retention", "2s"
) as c:
    west = lambda *args: c.attempt(*args, "--timeout", "2s", region="west")
    c.run("admin", "set", "--region-grace", "3s")
    c.run("mkdir", "/app", *map(os.path.dirname, LATER))
    c.run("put", "-", "/app/f", data=b"code")
    c.run("snapshot", "create", "/app", "v1"), c.run("sync", region="west")
    c.dev("cut", "west")
    c.run("mkdir", *LATER), c.run("snapshot", "delete", "v1")
    time.sleep(12)  # the grace, and a round of pruning
    if os.environ.get("CONTROL") != "1":
        c.run("admin", "set", "--region-grace", "1h")

    c.kill(*LATE), c.dev("heal"), time.sleep(6), c.dev("cut", "west")
    for name in LATE:
        c.dev("start", name, "--unattended")
    given(within(30, lambda: any(west("stat", it).returncode == 1 for it in LATER)), "west does not show the old tree")
    read = west("cat", "/.snapshots/v1/f")
    promise(read.returncode in (0, 75), f"west lacks what came before the deletion, and says {read.stderr}")
