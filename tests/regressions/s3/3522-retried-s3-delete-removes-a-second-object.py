"""Owed (P4): a retried delete does not apply twice.

Instead, boto3's retry also removes the object that another has since created exclusively.

With CONTROL=1 the other writes once the call has returned.
"""

import os

from botocore.exceptions import ClientError
from rig import Cluster, promise
from s3_rig import balancer, connect, gateway

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c, gateway(c) as endpoint:
    key, losses, broken = c.json("s3", "key", "create"), [], []
    other, s3 = connect(endpoint, key), connect(balancer(endpoint, losses), key, tries=3)
    c.run("mkdir", "/data")

    def call(request, meanwhile) -> None:
        losses.append((lambda: None) if CONTROL else meanwhile)
        try:
            request()
        except ClientError as error:
            if error.response["ResponseMetadata"]["HTTPStatusCode"] < 500:
                broken.append(f"{error.operation_name} has taken effect, and ends in {error.response['Error']['Code']}")
        if CONTROL:
            meanwhile()

    lock = {"Bucket": "data", "Key": "lock"}
    other.put_object(Body=b"first holder", IfNoneMatch="*", **lock)
    call(lambda: s3.delete_object(**lock), lambda: other.put_object(Body=b"second holder", IfNoneMatch="*", **lock))
    broken += ["one delete has removed two objects"] if c.attempt("cat", "/data/lock").returncode else []
    promise(not broken, "; ".join(broken))
