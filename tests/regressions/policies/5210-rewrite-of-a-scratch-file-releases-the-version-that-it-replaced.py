"""Owed (J5, H3): one region's copy releases a replaced version only if that version wanted no second region. By policies.md, "a scratch file
that is renamed over a file from before the policy keeps that old version, until the scratch file is itself published or purged".

Instead, one rewrite of the scratch file is enough. Its first version is let go for a copy in one region, and that counts as purged.
The old version, which was in two regions, is erased while the file that replaced it is listed and in one. CONTROL=1 leaves the rewrite out.
"""

import os
import time

from rig import Cluster, given, promise, within

OLD = 100_001

with Cluster(
    "--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4, "--rtt", 10, "--retention", "2s"
) as c:
    c.run("mkdir", "/jobs")
    c.run("put", "-", "/jobs/model", data=os.urandom(OLD))
    c.run("sync", "--contents", "/jobs")
    c.run("policy", "set", "/jobs", "--regions", "none")
    c.run("put", "-", "/jobs/new", data=os.urandom(100_000))
    c.run("mv", "/jobs/new", "/jobs/model")
    if not os.environ.get("CONTROL"):
        with open(c.mount() / "jobs/model", "r+b") as file:
            file.write(os.urandom(100_000))

    for _ in range(2):
        c.run("put", "--replace", "-", "/jobs/witness", data=os.urandom(100_000))
    given(within(60, lambda: len(c.json("history", "/jobs/witness")) == 1), "nothing is released")
    time.sleep(8)
    regions, sizes = c.json("stat", "/jobs/model")["regions"], [it["size"] for it in c.json("history", "/jobs/model")]
    promise(
        OLD in sizes or len(regions) > 1,
        f"the version that was in two regions is gone, and the file is only in {regions}",
    )
