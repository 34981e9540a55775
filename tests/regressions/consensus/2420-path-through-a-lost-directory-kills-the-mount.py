"""P6c: no node, mount or command crashes. Here one replica set has been restored from a backup, as operations.md describes.

A directory that was made after the backup keeps its name if its parent is on another set. One `stat` of a path through that name
should give ENOENT. Instead the mount's process aborts, for all of its users, and every open file on it is cut off. A new mount
dies of the same call, for as long as the name is there.

CONTROL=1 restarts the set with its own disks.
"""

import os
import time

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 4, "--shards", 8) as c:
    second_set = [node["name"] for node in c.nodes(role="meta")][3:]
    c.run("put", "-", "/saved", data=b"saved")
    c.kill(*second_set)
    for node in second_set:
        c.back_up(node)
    c.start(*second_set)
    jobs = [f"job{n}" for n in range(20)]
    c.run("mkdir", *(f"/{job}" for job in jobs))
    job = next(job for job in jobs if int(c.json("stat", f"/{job}")["id"], 16) % 2)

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

    def outcome(path):
        try:
            return os.stat(path).st_size
        except OSError as error:
            return error.strerror

    deaths = []
    for _ in range(2):
        mount = c.mount("east", "--spool", c.root)
        given(outcome(mount / "saved") == 5, "the mount does not serve")
        answer, other = outcome(mount / job / "output"), outcome(mount / "saved")
        time.sleep(1)
        if c.mounts[mount].poll() is not None:
            deaths.append(
                f"stat of {job}/output: {answer}; of another file: {other}; the mount exited with {c.mounts[mount].poll()}"
            )
    promise(not deaths, f"{len(deaths)} of 2 mounts died. {deaths[:1]}")
