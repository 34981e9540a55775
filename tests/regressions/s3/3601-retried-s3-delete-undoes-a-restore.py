"""Owed (P4): a retried delete does not apply twice.

Instead, boto3's retry removes the object again if it has been restored in between.

With CONTROL=1 it is restored once the call has returned.
"""

import contextlib
import os

from botocore.exceptions import ClientError
from rig import Cluster, given, promise
from s3_rig import balancer, connect, gateway

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c, gateway(c) as endpoint:
    restores = []

    def restore() -> None:
        restores.append(c.attempt("restore", "/data/key").returncode)

    s3 = connect(balancer(endpoint, [(lambda: None) if CONTROL else restore]), c.json("s3", "key", "create"), tries=3)
    c.run("mkdir", "/data"), c.run("put", "-", "/data/key", data=b"kept")
    with contextlib.suppress(ClientError):
        s3.delete_object(Bucket="data", Key="key")
    if CONTROL:
        restore()
    given(restores == [0], f"the restores ended with {restores}")
    promise(c.attempt("cat", "/data/key").stdout == b"kept", "one delete has removed the object twice")
