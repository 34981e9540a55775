"""Owed (W4, W7, H1): nothing is purged outside the full quota, and `quota purge PATH` erases only the history below PATH.

Instead, after one replica set is restored from a backup, a directory that was moved out of a quota since is listed in /keep alone, and its
shard still counts it in the quota. What is saved there long after the restore is purged with the quota's history.
CONTROL=1 takes the backup after the move.
"""

import os
import time

from rig import Cluster, given, promise, within

SECOND_SET = [f"east-meta-{n}" for n in (4, 5, 6)]
FIRST = os.urandom(20_000)

with Cluster("--regions", 1, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 3, "--shards", 4) as c:
    dirs = [f"/d{n}" for n in range(40)]
    c.run("mkdir", *dirs)
    on_set = lambda number: [it["path"] for it in c.json("stat", *dirs) if int(it["id"], 16) % 2 == number]
    first, second = on_set(0), on_set(1)
    for old, new in (first[0], "/scratch"), (first[1], "/keep"), (second[0], "/scratch/job"):
        c.run("mv", old, new)
    c.run("quota", "set", "/scratch", "--bytes", 100_000)

    def back_up():
        time.sleep(1)
        c.kill(*SECOND_SET)
        for node in SECOND_SET:
            c.back_up(node)
        c.start(*SECOND_SET)

    steps = [back_up, lambda: c.run("mv", "/scratch/job", "/keep/job")]
    for step in reversed(steps) if os.environ.get("CONTROL") else steps:
        step()
    c.run("put", "-", f"{second[1]}/lost")

    c.kill(*SECOND_SET)
    for node in SECOND_SET:
        c.restore(node)
    c.start(*SECOND_SET)
    given(within(90, lambda: c.attempt("admin", "vouch", "--accept-loss", *SECOND_SET).returncode == 0), "cannot vouch")
    c.run("admin", "wait-healthy", "--timeout", "120s")
    given(c.run("ls", "/scratch") == b"", "the directory is in scratch again")

    c.run("put", "-", "/keep/job/result", data=FIRST)
    c.run("rm", "/keep/job/result")
    c.run("quota", "purge", "/scratch", "--all-users")
    restored = c.attempt("restore", "/keep/job/result")
    promise(
        c.attempt("cat", "/keep/job/result").stdout == FIRST,
        f"/keep has no quota, and {restored.stderr.decode().strip()}",
    )
