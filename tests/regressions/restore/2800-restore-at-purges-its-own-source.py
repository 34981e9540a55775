"""Owed (W4, H7; quotas.md): no write purges what the `restore` that it is a part of reads from.

Instead, in a full quota, the copy that `restore --at` saves of a log's start purges the whole log.
"""

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", 1000)
    c.run("put", "-", "/q/log", data=bytes(400))
    then = c.json("stat", "/q/log")["ctime"]
    with open(c.mount() / "q/log", "ab") as log:
        log.write(b"more")
    c.run("rm", "/q/log"), c.run("put", "-", "/q/other", data=bytes(400))
    code = c.attempt("restore", "--at", then, "/q/log").returncode
    sizes = [it["size"] for it in c.json("history", "/q/log")]
    promise(404 in sizes, f"restore exited with {code}, and the log's versions have {sizes} bytes")
