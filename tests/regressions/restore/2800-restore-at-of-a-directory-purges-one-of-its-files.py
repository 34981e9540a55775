"""Owed (W4, H7; quotas.md): no write purges what the `restore` that it is a part of reads from.

Instead, in a full quota, the copy that `restore --at DIR` saves of one file purges another that has yet to come back.
"""

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "-p", "/q/d/a", "/q/d/b"), c.run("quota", "set", "/q", "--bytes", 100_000)
    c.run("put", "-", "/q/d/a/log", data=bytes(40_000)), c.run("put", "-", "/q/d/b/data", data=bytes(40_000))
    then = c.json("stat", "/q/d/b/data")["ctime"]
    with open(c.mount() / "q/d/a/log", "ab") as log:
        log.write(b"more")
    c.run("rm", "-r", "/q/d")
    said = c.attempt("restore", "--at", then, "/q/d").stderr.decode()
    promise(c.json("history", "/q/d/b/data"), f"the restore has purged a file that it was to bring back: {said}")
    promise(40_004 in [it["size"] for it in c.json("history", "/q/d/a/log")], "it has purged the whole log")
