"""Owed (S2, policies.md): after `sync --contents`, the region can read with no other region's help the files that it was to keep at the call.

Instead, it waits only for work that was caused before the call. A tree is published by a rename, and the west begins to sync. One of its
directories is then moved within the published tree, before the new regions have spread to it. Its work now bears the later time, so `sync`
returns, and in a cut the west cannot read a file that has been in /pub all along. CONTROL=1 leaves the second move out.
"""

import os
import subprocess
import time

from rig import BINARY, Cluster, given, promise

DATA, UPPER, LOWER = os.urandom(100_000), "/".join("u" * 20), "/".join("l" * 60)

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 16, "--rtt", 10) as c:
    c.run("mkdir", "/scratch", "/pub")
    c.run("policy", "set", "/scratch", "--regions", "none")
    c.run("mkdir", "-p", f"/scratch/job/{UPPER}/out/{LOWER}")
    c.run("put", "-", f"/scratch/job/{UPPER}/out/{LOWER}/result", data=DATA)

    c.run("mv", "/scratch/job", "/pub/job")
    out = f"/pub/job/{UPPER}/out"
    sync = subprocess.Popen([BINARY, "sync", "--contents"], env=c.env("west"))
    if not os.environ.get("CONTROL"):
        time.sleep(1)
        c.run("mv", out, "/pub/out")
        out = "/pub/out"
    given(sync.wait() == 0, "`sync` failed")
    c.run("sync", region="west")
    c.dev("cut", "west")

    read = c.attempt("cat", f"{out}/{LOWER}/result", "--timeout", "5s", region="west")
    promise(
        read.stdout == DATA,
        f"`sync --contents` has succeeded in the west, which says in a cut: {read.stderr.decode().strip()[-90:]}",
    )
