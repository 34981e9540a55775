"""T1, T4: `admin wait-healthy` does not return while `status` says FAILING, unless it is told to accept that failure."""

import os

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 2, "--disk-size", "16MiB") as c:
    verdict = lambda: c.json("status")["verdict"]
    for size in (4_000_000, 500_000, 50_000):
        while c.attempt("put", "--replace", "-", "/filler", data=os.urandom(size)).returncode == 0:
            pass
    given(within(30, lambda: verdict() == "failing"), "the cluster is not full")
    done = c.attempt("admin", "wait-healthy", "--despite", "a-full-cluster", "--timeout", "60s")
    promise(done.returncode == 0, f"the failure cannot be accepted: {done}")
    done = c.attempt("admin", "wait-healthy", "--timeout", "5s")
    given(verdict() == "failing", "the cluster is no longer full")
    promise(done.returncode == 75 and b"east is full" in done.stderr, f"`status` says FAILING, and {done}")
