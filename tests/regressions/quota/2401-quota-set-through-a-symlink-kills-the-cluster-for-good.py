"""P6c, P6b and P1: no node crashes, the cluster serves again with no operator, and a saved file can be read back.

Root runs `tidewater quota set` on a path that passes a symbolic link. Within seconds two of the three metadata nodes have aborted
with "only a shard that holds an intent is changed". The decision is in the log, so they abort again at every start, and no file can be
read any more. No fault is needed. HOW=remove runs `quota remove`, and HOW=dots names the directory through `..`, with the same end.

CONTROL=1 names the directory by its own path.
"""

import os
import time

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    c.run("put", "-", "/saved", data=b"saved")
    c.run("mkdir", "/home", *(f"/project{n}" for n in range(8)))
    shard = lambda path: int(c.json("stat", path)["id"], 16) % 16
    target = next(f"/project{n}" for n in range(8) if shard(f"/project{n}") != shard("/home"))
    c.run("ln", "-s", target, "/home/project")
    how = os.environ.get("HOW")
    path = target if os.environ.get("CONTROL") else f"/home/..{target}" if how == "dots" else "/home/project"
    if how == "remove":
        c.run("quota", "set", target, "--files", 1000)
    done = c.attempt(
        "--timeout", "5s", "quota", *(["remove", path] if how == "remove" else ["set", path, "--files", 1000])
    )

    def dead():
        time.sleep(3)
        return [node["name"] for node in c.nodes(role="meta") if not node["pid"]]

    first = last = dead()
    for _ in range(2):
        for name in last:
            c.attempt("--timeout", "5s", "dev", "start", c.dir, name)
        last = dead()
    read = c.attempt("--timeout", "5s", "cat", "/saved")
    promise(
        not first,
        f"the command on {path} exited with {done.returncode}, and {first} died. After two restarts {last} are dead, "
        f"and `cat /saved` exits with {read.returncode}",
    )
    given(done.returncode == 0 and read.stdout == b"saved", f"no node died, but: {done.stderr + read.stderr}")
