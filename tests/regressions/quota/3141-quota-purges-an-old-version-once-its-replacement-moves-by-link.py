"""Owed (W4, H3): nothing is purged whose replacement is in only one region.

The west's storage is down. A file that both regions hold is replaced, and the new one is moved by `ln` and `rm`. A
purge then takes the old version along with the removed name, though the new bytes live on in the east alone.

CONTROL=1 moves the file with `mv`.
"""

import os

from rig import Cluster, given, promise, within

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    old, new = os.urandom(50_000), os.urandom(100_000)
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", "1MB")
    c.run("put", "-", "/q/model", data=old), c.run("sync", "--contents", "/q/model")
    west = [it["name"] for it in c.nodes(region="west", role="storage")]
    c.kill(*west)
    c.run("put", "--replace", "-", "/q/model", data=new)
    if os.environ.get("CONTROL") == "1":
        c.run("mv", "/q/model", "/q/final")
    else:
        c.run("ln", "/q/model", "/q/final"), c.run("rm", "/q/model")

    def is_kept() -> bool:
        return any(it["size"] == len(old) for it in c.json("history", "/q/model"))

    # The second purge finds the removed name purged already.
    for _ in range(2):
        code = c.attempt("quota", "purge", "/q", "--timeout", "10s").returncode
        given(code in (0, 75), f"the purge exited with {code}")
        promise(code == 75 and is_kept(), "the replacement is in one region, and the old version is gone")
    c.start(*west), c.run("sync", "--contents", "/q/final", "--timeout", "60s")
    promise(within(30, lambda: c.attempt("quota", "purge", "/q").returncode == 0), "it stays when it is not needed")
