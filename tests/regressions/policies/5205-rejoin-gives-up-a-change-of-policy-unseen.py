"""Owed (F7, primary-region.md): "`rejoin` gives up no change to the tree unseen. It lists them all, and goes on only once `--export` has
copied them out, or with `--lose-files`."

Instead, it does not compare policies. Root's `policy set /scratch/keep --expire-after never --regions all` was confirmed by the old primary
just before a promotion. `rejoin` lists nothing and goes on with neither option, so nobody learns that those files will now expire.
CONTROL=1 sets a quota in its place, which is listed.
"""

import os

from rig import Cluster, given, promise, within

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2, "--rtt", 10) as c:
    c.run("mkdir", "-p", "/scratch/keep")
    c.run("policy", "set", "/scratch", "--regions", "none", "--expire-after", "14d")
    c.run("put", "-", "/scratch/keep/model", data=b"weights")
    c.run("sync", region="west")
    c.dev("cut", "east")
    if os.environ.get("CONTROL"):
        c.run("quota", "set", "/scratch/keep", "--bytes", "1MB")
    else:
        c.run("policy", "set", "/scratch/keep", "--regions", "all", "--expire-after", "never")
    promote = lambda: c.attempt("admin", "promote", "west", "--lost", "east", "--yes", region="west").returncode == 0
    given(within(60, promote), "no promotion")
    c.dev("heal")
    given(c.json("policy", "show", "/scratch/keep", region="west")["expire_after_s"], "the change has reached the west")

    done = c.attempt("admin", "rejoin", "east", "--yes", region="west")
    given(done.returncode in (0, 1), f"`rejoin` failed: {done.stderr}")
    promise(
        b"/scratch/keep" in done.stdout,
        f"`rejoin` exits with {done.returncode}, and says only {done.stdout + done.stderr}",
    )
