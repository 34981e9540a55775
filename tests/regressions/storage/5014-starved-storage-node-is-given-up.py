"""Owed (Q2): a busy node is never taken for a dead one.

Instead, the registry gives up a storage node that is only starved, and has its blocks rebuilt on the others, which adds to their
load. Here one node runs for a moment every three seconds. It seldom shows at this size: it was seen beside 500 readers on a machine that
was short of memory. CONTROL=1 starves nobody.
"""

import os

from rig import Cluster, given, promise, within
from starving import starved

NAME = "east-storage-4"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 4, "--shards", 2) as c:
    for number in range(8):
        c.run("put", "-", f"/{number}", data=os.urandom(100_000))
    volumes = lambda: sum(it["volumes"] for it in c.json("admin", "disks") if it["node"] == NAME)
    given(before := volumes(), "the node is in no volume")
    with starved([] if os.environ.get("CONTROL") else c.nodes(name=NAME), stopped_s=3, running_s=0.001):
        is_given_up = within(40, lambda: volumes() < before)
    promise(not is_given_up, "a node that ran every three seconds has been replaced in its volumes")
