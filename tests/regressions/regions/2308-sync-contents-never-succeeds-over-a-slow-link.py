"""Owed (S2, P6b, P10): every saved file is copied to every region, `sync --contents` returns once it is, and a slow link costs only time.

Instead, in a region whose round trip to the primary is 600 ms, `sync --contents` only ever says "retry", though the cluster is idle and has one small file.
"""

import os

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 150 if CONTROL else 600) as c:
    c.run("put", "-", "/f", data=os.urandom(100_000)), c.run("sync", region="west")
    done = c.attempt("sync", "--contents", "--timeout", "60s", region="west")
    promise(
        done.returncode == 0,
        f"after 60 s it exited with {done.returncode}: {done.stderr.decode().strip()}; status says {c.json('status')['verdict']}",
    )
    print("held")
