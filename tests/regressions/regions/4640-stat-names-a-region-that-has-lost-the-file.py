"""Owed (J3): a region that `stat` names can serve the file alone.

Instead, `stat` goes on naming the only region of a file after that region's disks are gone, though `admin lost-files` lists the file.
"""

import os
import shutil

from rig import Cluster, given, promise, within

FLAGS = ["--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4, "--rtt", 10, "--repair-grace", "2s"]

with Cluster(*FLAGS, "--scrub-period", "5s") as c:
    c.run("mkdir", "/scratch")
    c.run("policy", "set", "/scratch", "--regions", "none")
    c.run("put", "-", "/scratch/result", data=os.urandom(300_000), region="west")
    given(c.json("stat", "/scratch/result")["regions"] == ["west"], "the file is not in west alone")

    c.run("put", "-", "/wide", data=os.urandom(300_000))
    c.run("sync", "--contents", "/wide")
    c.dev("cut", "west")
    promise(c.json("stat", "/wide", region="west").get("regions") == ["east", "west"], "`stat` has no regions in a cut")
    c.dev("heal")

    nodes = [f"west-storage-{n}" for n in (1, 2, 3)]
    c.kill(*nodes)
    for node in nodes:
        shutil.rmtree(c.dir / "data" / node)
    c.start(*nodes)
    c.run("admin", "accept-disks", *nodes[:1])
    given(within(60, lambda: b"/scratch/result" in c.attempt("admin", "lost-files").stdout), "the loss was not noticed")
    names_none = lambda: c.json("stat", "/scratch/result").get("regions") == []
    promise(within(5, names_none), "`stat` says that west holds a file which `lost-files` lists")
    is_repaired = lambda: c.json("stat", "/wide").get("regions") == ["east", "west"]
    promise(within(60, is_repaired), "`stat` does not name west for a file that west can get back")
