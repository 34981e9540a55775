"""Owed (T5): the console says whether the data is safe, which is asked most in an outage.

Instead, one that is started while the metadata nodes are down exits after its timeout, and never serves its page.
CONTROL=1 leaves them up.
"""

import os
import select
import subprocess

from rig import BINARY, Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    if not os.environ.get("CONTROL"):
        c.kill("east-meta-1")
    command = [BINARY, "console", "--listen", "127.0.0.1:0", "--timeout", "10s"]
    serving = subprocess.Popen(command, env=c.env(), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    address = select.select([serving.stdout], [], [], 60)[0] and serving.stdout.readline()
    serving.kill()
    promise(address, f"the console serves no page: {serving.stderr.read().strip()}")
