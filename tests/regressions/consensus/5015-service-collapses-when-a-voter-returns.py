"""Owed (Q1, Q2): a voter that returns, and is given its groups back, fails no call.

Instead, under a crowd on links that are short of packets, nothing is served for about 8 s. Here 500 clients start at once, and
a voter is killed and returns. It seldom shows at this size: it was seen in the simulator. CONTROL=1 kills nobody.
"""

# Needs 4 cores, since 500 clients connect within a second.
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, promise

LOAD = "--clients", 500, "--rate", 1000, "--duration", "30s", "--cold-start", "--timeout", "5s", "--json"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 16) as c, ThreadPoolExecutor() as pool:
    load = pool.submit(c.attempt, "bench", "op", "lookup", *LOAD)
    time.sleep(10)
    if not os.environ.get("CONTROL"):
        c.kill("east-meta-1")
        time.sleep(5)
        c.start("east-meta-1")
    done = load.result()
    promise(done.stdout, f"the load did not run: {done.stderr.decode().strip()[-200:]}")
    report = {key: json.loads(done.stdout)[key] for key in ("wrong_answers", "errors", "longest_wait_ms")}
    promise(not report["wrong_answers"] and not report["errors"] and report["longest_wait_ms"] < 5000, report)
