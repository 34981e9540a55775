"""Owed (W2, M11; quotas.md: "`EDQUOT` from `write`"): a lone file that does not fit is refused by `write`, so that a program which does
not check its close still fails.

Instead a new client often drops what its first node posts, and then takes the cluster for one without quotas. On such a mount
`python job.py > result` in a full quota exits with 0, prints no error, and there is no result. It is a race, so many mounts try.
"""

import os
import subprocess
import sys
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
MOUNTS = 20

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "/q")
    if not CONTROL:
        c.run("quota", "set", "/q", "--bytes", 1000)
        time.sleep(3)
    mounts = [c.mount() for _ in range(MOUNTS)]
    if CONTROL:
        c.run("quota", "set", "/q", "--bytes", 1000)
    time.sleep(5)
    job = ["sh", "-c", '"$0" -c "print(300_000 * chr(120))" > "$1"', sys.executable]
    fooled = sum(subprocess.run([*job, it / "q/result"], capture_output=True).returncode == 0 for it in mounts)
    given(c.attempt("cat", "/q/result").stdout == b"", "the result was saved")
    promise(not fooled, f"on {fooled} of {MOUNTS} mounts the job exited with 0, and nothing is saved")
