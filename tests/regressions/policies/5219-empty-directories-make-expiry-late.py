"""Owed (J8, policies.md): "A file goes a few seconds late, or by up to a sixteenth of the time".

Instead, a shard's leader pauses for 10 ms after each directory that it looks into, also an empty one, and expiry leaves directories
for good. Beside 4,000 empty ones on its shard, a file with 5 s to live is up to 45 s late. CONTROL=1 makes 40.
"""

import os
import time

from rig import Cluster, promise, within

LIFETIME, DIRS = 5, 40 if os.environ.get("CONTROL") else 4000

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 1) as c:
    c.run("mkdir", "/scratch")
    c.run("mkdir", *(f"/scratch/job-{n}" for n in range(DIRS)))
    c.run("policy", "set", "/scratch", "--expire-after", f"{LIFETIME}s")
    time.sleep(LIFETIME + 3)
    files = [f"/scratch/job-{n}/out" for n in range(0, DIRS, DIRS // 10)]
    c.run("touch", *files)
    due = time.monotonic() + LIFETIME
    left = lambda: sum(c.attempt("stat", it).returncode == 0 for it in files)
    time.sleep(LIFETIME)
    promise(
        within(20, lambda: not left()),
        f"{left()} of {len(files)} files are still there, {time.monotonic() - due:.0f} s after their {LIFETIME} s",
    )
