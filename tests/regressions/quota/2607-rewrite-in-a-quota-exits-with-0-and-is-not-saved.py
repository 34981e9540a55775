"""Owed (M11, W2, W6): a job can rewrite its files for ever, and if a mount can know that there is no room, `write` fails.

Instead, in a quota that is 60% full, a job that rewrites its four files one by one, at their old lengths, has every `write` succeed and exits
with 0, and two files keep their old bytes. A `write` counts the last earlier versions of the other files as room, and the save does not.

CONTROL=1: the quota has room for two versions of each.
"""

import os
import subprocess
import time

from rig import Cluster, promise

LIMIT = 2_000_000 if os.environ.get("CONTROL") == "1" else 1_000_000
NAMES, SIZE = "abcd", 150_000

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mount, lost = c.mount(), []
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", LIMIT)
    for name in NAMES:
        c.run("put", "-", f"/q/{name}", data=b"o" * SIZE)
    for name in NAMES:
        time.sleep(4)
        done = subprocess.run(["bash", "-c", f'printf %{SIZE}s new > "$0"', mount / "q" / name])
        if done.returncode == 0 and not c.run("cat", f"/q/{name}").endswith(b"new"):
            lost.append(name)
    promise(not lost, f"`printf > f` exited with 0 for {lost}, which still have their old bytes")
    print("held")
