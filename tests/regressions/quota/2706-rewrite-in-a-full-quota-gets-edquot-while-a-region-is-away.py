"""Owed (W6, W2, P6): a job can rewrite a file for ever, since an earlier version whose replacement is in two regions gives way, and a
cut changes no answer into a wrong one.

Instead, while the second of two regions is cut off, none of the replacements that it has counts as copied. So a rewrite in the primary
is told "quota exceeded".

CONTROL=1 leaves the cut out.
"""

import os
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", 1_000_000)
    for _ in range(10):
        c.run("put", "--replace", "-", "/q/state", data=os.urandom(100_000))
    c.run("sync", "--contents", region="west"), c.run("sync", "--contents", "/q"), time.sleep(3)
    if not CONTROL:
        c.dev("cut", "west")
    time.sleep(12)
    put = c.attempt("put", "--replace", "-", "/q/state", data=os.urandom(100_000))
    promise(put.returncode != 1, f"with nine earlier versions that may give way, the put says {put.stderr}")
    given(put.returncode == 0, put.stderr)
    print("held")
