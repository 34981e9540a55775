"""Owed (P6c, Q2, X8; deployment.md: a node "raises its own limit on open files as far as it may, and needs one for each client"): load
alone crashes no node. Clients for which a node has no descriptor wait or are refused.

Instead a node takes up to 18,000 clients whatever its limit is. Once they have all its descriptors it cannot open a file of its own
log or store, takes that for a failed disk, and exits. All voters have the same crowd, so the replica set loses its majority.
"""

import os
import re
import resource
import subprocess

from rig import BINARY, Cluster, given, promise

CLIENTS = 100 if os.environ.get("CONTROL") == "1" else 1500
given(resource.getrlimit(resource.RLIMIT_NOFILE)[1] >= 16_000, "the clients need 16,000 descriptors")

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    voters = [n["name"] for n in c.nodes(role="meta")]
    c.kill(*voters)
    few = lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    given(
        subprocess.run([BINARY, "dev", "up", c.dir], preexec_fn=few, capture_output=True).returncode == 0,
        "the voters did not start",
    )
    c.attempt(
        "bench",
        "op",
        "create",
        "--clients",
        CLIENTS,
        "--in-flight",
        CLIENTS,
        "--rate",
        1500,
        "--duration",
        "25s",
        "--timeout",
        "10s",
    )
    dead = [n["name"] for n in c.nodes(role="meta") if not n["pid"]]
    why = {re.sub(r"\S*/", "", (c.dir / f"logs/{name}.log").read_text().splitlines()[-1]) for name in dead}
    promise(not dead, f"{len(dead)} of 3 voters exited under {CLIENTS} clients: {why}")
