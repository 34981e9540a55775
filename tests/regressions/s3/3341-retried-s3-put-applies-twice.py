"""Owed (P4, P8; the brief: retried requests never create duplicates or apply twice).

Instead, if the answer to a put is lost and its key is written before boto3's retry, the retry does not know its own work. A job that a
consumer has taken is queued again, and an update under `If-Match` that has been made gets 412.

With CONTROL=1 the others write once the call has returned.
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
    c.run("mkdir", "-p", "/data/queue", "/data/taken")
    take = lambda: c.run("mv", "/data/queue/job", "/data/taken/job")
    losses.append((lambda: None) if CONTROL else take)
    s3.put_object(Bucket="data", Key="queue/job", Body=b"run me once", IfNoneMatch="*")
    if CONTROL:
        take()
    broken += ["one put has left a job in the queue and a job that was taken"] if c.run("ls", "/data/queue") else []

    def add_one(client) -> None:
        got = client.get_object(Bucket="data", Key="count")
        client.put_object(Bucket="data", Key="count", Body=b"%d" % (int(got["Body"].read()) + 1), IfMatch=got["ETag"])

    etag = other.put_object(Bucket="data", Key="count", Body=b"0")["ETag"]
    losses.append((lambda: None) if CONTROL else lambda: add_one(other))
    try:
        s3.put_object(Bucket="data", Key="count", Body=b"1", IfMatch=etag)
    except ClientError as error:
        if error.response["ResponseMetadata"]["HTTPStatusCode"] < 500:
            broken.append(f"an update that another has built on ends in {error.response['Error']['Code']}")
    promise(not broken, "; ".join(broken))
