"""Owed (P10): every saved file is copied to every other region with no command.

One replica set of the west has no majority, so its tide mark stands. Files on the other set are still copied. But once a file that was
removed earlier is purged, its erasure ends every page of that shard's chores, and no later file is copied while the outage lasts.

CONTROL=1 removes nothing.
"""

import os
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

flags = "--regions", 2, "--meta-nodes", 6, "--storage-nodes", 3, "--shards", 2, "--rtt", 10, "--retention", "15s"
with Cluster(*flags) as c:
    blocks = lambda region: set(c.dir.glob(f"data/{region}-storage-1/disk-1/blocks/*/*"))
    c.run("mkdir", *(dirs := [f"/d{n}" for n in range(16)]))
    for it in dirs:
        c.run("put", "-", f"{it}/old", data=os.urandom(400_000))
    c.run("sync", "--contents", "/")
    if not CONTROL:
        c.run("rm", *(f"{it}/old" for it in dirs))
        time.sleep(8)  # The retention counts from when the shard has logged that the west shows this.
    c.kill("west-meta-4", "west-meta-5")
    given(CONTROL or within(40, lambda: not blocks("east")), "the removed files were not purged")
    before = blocks("west")
    given(len(before) == 16, "the purge came before the outage")
    for it in dirs:
        c.run("put", "-", f"{it}/new", data=os.urandom(400_000))
    promise(within(30, lambda: blocks("west") - before), "none of 16 new files was copied in 30 s")
