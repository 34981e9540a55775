"""Owed (P4; s3.md): the retry of a put succeeds and changes nothing if an earlier try has taken effect.

Instead, if its user may write the object but not read it, the retry saves again, over what another has put since.

With CONTROL=1 the user may read it too.
"""

import os

from rig import Cluster, given, promise
from s3_rig import balancer, connect, gateway

CONTROL = os.environ.get("CONTROL") == "1"
KEY = {"Bucket": "data", "Key": "report"}

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c, gateway(c) as endpoint:
    c.run("mkdir", "/data"), c.run("chmod", "777", "/data")
    root, losses = connect(endpoint, c.json("s3", "key", "create")), []
    lossy = connect(balancer(endpoint, losses), c.json("s3", "key", "create", "--user", "1001:1001"), tries=2)
    root.put_object(**KEY, Body=b"old")
    c.run("chmod", "666" if CONTROL else "622", "/data/report")

    losses.append(lambda: root.put_object(**KEY, Body=b"later"))
    lossy.put_object(**KEY, Body=b"retried")
    given(not losses, "the first try failed")
    found = c.run("cat", "/data/report")
    promise(found == b"later", f"a retry has put {found} over a later object")
    print("held")
