"""Owed (policies.md, J7): the time until a file expires begins again with a move of a directory between the deciding one and the file.

Instead, that is so only if the directory gets another parent. After `mv /scratch/job.tmp /scratch/job`, which is how a job publishes
its output, the files in it are removed by their old age: here some 5 s after the move, under an expiry of 20 s.
"""

import os
import time

from rig import Cluster, given, promise

LIFETIME = 20
target = "/scratch/done/job" if os.environ.get("CONTROL") else "/scratch/job"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "-p", "/scratch/job.tmp", "/scratch/done")
    c.run("policy", "set", "/scratch", "--expire-after", f"{LIFETIME}s")
    c.run("put", "-", "/scratch/job.tmp/result", data=os.urandom(5000))
    time.sleep(LIFETIME - 6)
    moved = time.monotonic()
    c.run("mv", "/scratch/job.tmp", target)
    is_there = lambda: c.attempt("stat", f"{target}/result").returncode != 1
    given(is_there(), "the file had expired before the move")
    while is_there() and time.monotonic() - moved < LIFETIME:
        time.sleep(0.2)
    age = time.monotonic() - moved
    promise(
        age >= LIFETIME,
        f"the file was removed {age:.1f} s after its directory was moved, under an expiry of {LIFETIME} s",
    )
