"""Owed (W2, M11; quotas.md: "`EDQUOT` from `write`"): a lone file that does not fit is refused by `write`, so that a program which does
not check its close still fails.

Instead the mount asks for room without naming its file, and is promised the last earlier versions of all files in the directory,
which the save may not take. So `python job.py > result` exits with 0, prints no error, and there is no result.
"""

import os
import subprocess
import sys

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "-p", "/q/elsewhere"), c.run("quota", "set", "/q", "--bytes", 1_000_000)
    for _ in range(2):
        c.run("put", "--replace", "-", "/q/elsewhere/model" if CONTROL else "/q/model", data=os.urandom(400_000))
    mount = c.mount()
    probe = ["dd", "if=/dev/zero", f"of={mount}/q/probe", "bs=100000", "count=20"]
    knows = within(40, lambda: b"error writing" in subprocess.run(probe, capture_output=True).stderr)
    given(knows, "the mount has not heard of the quota")
    job = subprocess.run(
        ["sh", "-c", '"$0" -c "print(300_000 * chr(120))" > "$1"', sys.executable, mount / "q/result"],
        capture_output=True,
    )
    saved = len(c.attempt("cat", "/q/result").stdout)
    given(job.returncode == 0 or b"quota" in job.stderr, job.stderr)
    promise(job.returncode or saved == 300_001, f"the job exited with 0 and said {job.stderr}; {saved} bytes are saved")
