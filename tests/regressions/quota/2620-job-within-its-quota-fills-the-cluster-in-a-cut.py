"""Owed (W1, W6, P6b; step 37: a job "cannot fill the cluster that way"): a job that writes and removes a scratch file takes no more
than its quota, and a region that is cut off costs the primary nothing but time.

Instead, while any region is away the quota gives the room of each removed file back, and its blocks stay for `region_grace`, though
that region has never heard of the file. So one job with a quota of 25 MB fills the primary, and nobody there can save.
"""

import os
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
DATA = os.urandom(10_000_000)

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--disk-size", "150MB") as c:
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", 25_000_000)
    if not CONTROL:
        c.dev("cut", "west")

    def is_saved(path):
        done = c.attempt("put", "-", path, data=DATA)
        given(done.returncode == 0 or b"no space" in done.stderr or b"quota" in done.stderr, done.stderr)
        return done.returncode == 0

    rounds = 0
    while rounds < 22 and is_saved("/q/scratch"):  # Its quota may refuse it.
        c.run("rm", "/q/scratch")
        rounds += 1
    promise(
        within(40, lambda: is_saved("/anothers") or time.sleep(2)),
        f"after {rounds} scratch files of 10 MB in a quota of 25 MB, the cluster lists no file and has no space",
    )
