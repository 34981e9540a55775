"""Owed (M11, W2): once a mount can know that there is no room, `write` fails.

Instead a mount that starts in a cluster with quotas can miss the word that there are any, and then no `write` of it is ever refused for one.
`printf > f` beyond a quota exits with 0, and nothing is saved.

CONTROL=1: the mounts start before the first quota is set.
"""

import os
import subprocess
import time

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mount_all = lambda: [c.mount() for _ in range(10)]
    mounts = CONTROL and mount_all()
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", 1000)
    time.sleep(4)
    mounts = mounts or mount_all()
    time.sleep(20)
    lost = 0
    for mount in mounts:
        done = subprocess.run(["bash", "-c", 'printf %2000s result > "$0"', mount / "q/f"], capture_output=True)
        lost += done.returncode == 0 and c.attempt("cat", "/q/f").returncode != 0
    promise(not lost, f"on {lost} of {len(mounts)} mounts `printf > f` exited with 0, and there is no file")
    print("held")
