"""Owed (J2, policies.md): after a move of a directory above it, a file "is also kept in the regions of its new place", and its regions only grow.

Instead, a directory that moves on before the new regions have spread down gives them to the files at its top alone. Here a tree passes through
/pub, where a snapshot is taken of it. Its deeper file is never copied, so the snapshot of a directory with no policy depends on one region.
CONTROL=1 waits before the second move.
"""

import os

from rig import Cluster, given, promise, within

DEEP = "/".join("d" * 12)

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 16, "--rtt", 10) as c:
    c.run("mkdir", "/scratch", "/pub")
    c.run("policy", "set", "/scratch", "--regions", "none")
    c.run("mkdir", "-p", f"/scratch/job/{DEEP}", "/scratch/old")
    for path in "top", f"{DEEP}/deep":
        c.run("put", "-", f"/scratch/job/{path}", data=os.urandom(100_000))

    c.run("mv", "/scratch/job", "/pub/job")
    c.run("snapshot", "create", "/pub", "release")
    if os.environ.get("CONTROL"):
        c.run("sync", "--contents", "/pub")
    c.run("mv", f"/pub/job/{DEEP}", "/scratch/old/d")

    c.run("sync", "--contents", region="west")
    regions = lambda path: c.json("stat", f"/.snapshots/release/job/{path}")["regions"]
    given(within(20, lambda: "west" in regions("top")), "nothing is copied")
    promise(
        within(20, lambda: "west" in regions(f"{DEEP}/deep")),
        f"a file that has been in /pub, and is in its snapshot, stays in {regions(f'{DEEP}/deep')}",
    )
