"""Owed (J7, policies.md): "The time is counted while the cluster is up. No wall clock, mtime or outage has a part in it".

Instead, only an outage of the metadata nodes stops the count. While every storage node is down, `status` says FAILING and no job can append to
a file, rewrite it or copy it out, yet it ages and is removed. CONTROL=1 takes the metadata node down too.
"""

import os
import time

from rig import Cluster, promise

LIFETIME = 20

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "/scratch")
    c.run("policy", "set", "/scratch", "--expire-after", f"{LIFETIME}s")
    nodes = [it["name"] for it in c.nodes() if "storage" in it["name"] or os.environ.get("CONTROL")]
    began = time.monotonic()
    c.run("put", "-", "/scratch/checkpoint", data=os.urandom(100_000))
    c.kill(*nodes)
    up = time.monotonic() - began
    time.sleep(LIFETIME + 15)
    c.dev("up")
    promise(
        c.attempt("stat", "/scratch/checkpoint").returncode != 1,
        f"the file is gone after an outage, before which it had lived {up:.0f} of its {LIFETIME} s",
    )
