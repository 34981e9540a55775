"""Owed (Q2): one user's flood fails no call of another.

Instead, a `put` under a quota ends as unknown, with "the node has not caught up", while another user floods the cluster. It seldom
shows: the audit saw it once, with two replica sets, on a busy machine. CONTROL=1 has no flood.
"""

# Needs 6 cores, since one user sends as much as two threads can.
import os
import subprocess
import time

from rig import BINARY, Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 3, "--shards", 8) as c:
    c.run("issue", c.dir, "user:1001:1001", other := c.root / "other.toml")
    dirs = [f"/q{number}" for number in range(4)]
    c.run("mkdir", *dirs)
    for it in dirs:
        c.run("quota", "set", it, "--bytes", 100_000_000)
    load = ["--rate", "1"] if os.environ.get("CONTROL") else ["--in-flight", "2048"]
    command = [BINARY, "--cluster", other, "bench", "op", "mkdir", "--threads", "2", "--duration", "15s", *load]
    flood = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    try:
        turn = 0
        while flood.poll() is None:
            put = c.attempt("put", "--replace", "-", f"{dirs[turn % 4]}/large", data=os.urandom(200_000))
            promise(put.returncode == 0, f"`put` exits with {put.returncode}: {put.stderr.decode().strip()}")
            turn += 1
            time.sleep(0.3)
    finally:
        flood.kill()
    promise(flood.returncode == 0, f"the flood has had a wrong answer, or did not start: exit {flood.returncode}")
