"""P6c: no node or command hangs. Here one replica set has been restored from a backup, as operations.md describes.

Two directories had changed places in the lost time, so each now lists the other. `check` reports that, and `rm -r` sees it. But the
node that builds a snapshot goes round the loop, up to its limit of 50 million entries or an hour. `snapshot create` does not end,
whatever its --timeout. The build goes on when the command is killed, and meanwhile no shard prunes anything.

CONTROL=1 restarts the set with its own disks. HOW=du runs `tidewater du` instead, which goes round the loop in the client.
"""

import os
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

with Cluster(
    "--regions", 1, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 4, "--shards", 8, "--retention", "2s"
) as c:
    second_set = [node["name"] for node in c.nodes(role="meta")][3:]
    dirs = [f"/d{n}" for n in range(20)]
    c.run("mkdir", *dirs)
    on_set = {int(c.json("stat", path)["id"], 16) % 2: path for path in dirs}
    c.run("mv", on_set[1], "/a")
    c.run("mv", on_set[0], "/a/b")
    time.sleep(1)
    c.kill(*second_set)
    for node in second_set:
        c.back_up(node)
    c.start(*second_set)
    c.run("mv", "/a/b", "/b")
    c.run("mv", "/a", "/b/a")
    time.sleep(1)

    c.kill(*second_set)
    if os.environ.get("CONTROL"):
        c.start(*second_set)
    else:
        for node in second_set:
            c.restore(node)
        c.start(*second_set)
        given(
            within(30, lambda: c.attempt("admin", "vouch", "--accept-loss", *second_set).returncode == 0),
            "cannot vouch",
        )
    c.run("admin", "wait-healthy", "--timeout", "60s")

    def prunes():
        c.run("put", "-", "/scratch", data=b"x")
        c.run("rm", "/scratch")
        return within(25, lambda: b"{" not in c.attempt("history", "/scratch", "--json").stdout)

    given(prunes(), "nothing is pruned even before the snapshot")
    others = {"du": ["du", "/"], "chmod": ["chmod", "-R", "750", "/"]}
    command = others.get(os.environ.get("HOW"), ["snapshot", "create", "/", "nightly"])
    try:
        subprocess.run([BINARY, "--timeout", "5s", *command], env=c.env(), timeout=40)
    except subprocess.TimeoutExpired:
        promise(
            False,
            f"`{' '.join(command)}` over 21 directories had not ended after 40 s, and was killed. Pruning goes on: {prunes()}",
        )
