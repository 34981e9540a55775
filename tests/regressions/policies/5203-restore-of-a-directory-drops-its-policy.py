"""Owed (history.md, J7, J9): `restore` brings a removed directory back as it was, as it does with its quota, and a file expires only under its policy.

Instead, the directory comes back without its own policy, and `restore` says nothing of that. So after `rm -r` and `restore` of
/scratch/keep, which had the expiry `never` and all regions, its files are removed by the expiry of /scratch.
"""

import os
import time

from rig import Cluster, given, promise, within

DATA = os.urandom(5000)

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    c.run("mkdir", "-p", "/scratch/keep")
    c.run("policy", "set", "/scratch/keep", "--regions", "all", "--expire-after", "never")
    c.run("policy", "set", "/scratch", "--regions", "none", "--expire-after", "3s")
    c.run("put", "-", "/scratch/keep/model", data=DATA)
    before = c.json("policy", "list")

    if not os.environ.get("CONTROL"):
        c.run("rm", "-r", "/scratch/keep")
        c.run("restore", "/scratch/keep")
    after = c.json("policy", "list")

    c.run("put", "-", "/scratch/witness", data=DATA)
    given(within(60, lambda: c.attempt("stat", "/scratch/witness").returncode == 1), "nothing expires")
    time.sleep(3)
    is_kept = c.attempt("cat", "/scratch/keep/model").stdout == DATA
    paths = [it["path"] for it in after]
    promise(
        after == before and is_kept,
        f"the policies are now those of {paths}, and the file that was never to expire is {'there' if is_kept else 'gone'}",
    )
