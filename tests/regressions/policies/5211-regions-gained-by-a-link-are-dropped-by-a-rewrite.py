"""Owed (J2, J5): a file's regions only grow, also by a link, and a replaced version that wanted a second region stays until its replacement has one.

Instead, the regions that a hard link has given a file are not noted under its first name. `sync --contents` and `stat` of that name say two regions.
Once the link is removed, a rewrite takes the file back to one region, and the old version is purged all the same.
CONTROL=1 takes the file to /pub and back by renames.
"""

import os

from rig import Cluster, given, promise, within

with Cluster(
    "--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4, "--rtt", 10, "--retention", "2s"
) as c:
    c.run("mkdir", "/scratch", "/pub")
    c.run("policy", "set", "/scratch", "--regions", "none")
    c.run("put", "-", "/scratch/model", data=os.urandom(100_000))
    c.run("mv" if os.environ.get("CONTROL") else "ln", "/scratch/model", "/pub/model")
    c.run("sync", "--contents", "/pub/model")
    c.run(*(["mv", "/pub/model", "/scratch/model"] if os.environ.get("CONTROL") else ["rm", "/pub/model"]))
    c.run("sync", "--contents", "/scratch/model")
    regions = lambda: c.json("stat", "/scratch/model")["regions"]
    given(regions() == ["east", "west"], "the file is not in two regions")

    with open(c.mount() / "scratch/model", "r+b") as file:
        file.write(os.urandom(100_000))
    given(
        within(30, lambda: len(c.json("history", "/scratch/model")) == 1) or len(regions()) == 1, "nothing is released"
    )
    versions = len(c.json("history", "/scratch/model"))
    promise(
        within(5, lambda: len(regions()) == 2),
        f"the file was in two regions, and is now in {regions()} with {versions - 1} earlier versions",
    )
