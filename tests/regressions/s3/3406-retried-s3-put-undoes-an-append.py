"""Owed (P4, P1): a retried put does not apply twice.

Instead, if a mount has appended to the object meanwhile, boto3's retry saves it again, or gets 412 for it.

With CONTROL=1 the append comes once the call has returned.
"""

import os

from botocore.exceptions import ClientError
from rig import Cluster, given, promise
from s3_rig import balancer, connect, gateway

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)


with Cluster("--regions", 1, "--meta-nodes", 1, "--shards", 4) as c, gateway(c) as endpoint:
    key, losses, broken = c.json("s3", "key", "create"), [], []
    s3 = connect(balancer(endpoint, losses), key, tries=3)
    c.run("mkdir", "/data")
    point = c.mount()

    def put(name: str, body: bytes, meanwhile, **conditions) -> None:
        losses.append((lambda: None) if CONTROL else meanwhile)
        try:
            s3.put_object(Bucket="data", Key=name, Body=body, **conditions)
        except ClientError as error:
            if error.response["ResponseMetadata"]["HTTPStatusCode"] < 500:
                broken.append(f"the put of {name} was saved, and ends in {error.response['Error']['Code']}")
        if CONTROL:
            meanwhile()

    def append(name: str) -> None:
        with open(point / "data" / name, "r+b") as file:
            given(file.read() == b"header\n", "the first try is not there")
        with open(point / "data" / name, "ab") as file:
            file.write(b"row\n")

    put("log", b"header\n", lambda: append("log"))
    broken += [f"a confirmed append is gone: {now}"] if (now := c.run("cat", "/data/log")) != b"header\nrow\n" else []
    put("exclusive", b"header\n", lambda: append("exclusive"), IfNoneMatch="*")
    promise(not broken, "; ".join(broken))
