"""Owed (E3): a definite no was true.

Instead a get whose If-Match lists the object's ETag beside another gets 412. A refusal as unsupported would do.

CONTROL=1: it names only the object's.
"""

import os
import subprocess

import boto3
from rig import BINARY, Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    key = c.json("s3", "key", "create")
    gateway = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"], env=c.env(), stdout=subprocess.PIPE, text=True
    )
    try:
        endpoint = gateway.stdout.readline().strip()
        given(endpoint, "the gateway did not come up")
        s3 = boto3.client(
            "s3",
            "us-east-1",
            endpoint_url=endpoint,
            aws_access_key_id=key["access_key"],
            aws_secret_access_key=key["secret_key"],
        )
        c.run("mkdir", "/data")
        etag = s3.put_object(Bucket="data", Key="a", Body=b"bytes")["ETag"]
        try:
            s3.get_object(Bucket="data", Key="a", IfMatch=etag if CONTROL else f'"0123", {etag}')
        except s3.exceptions.ClientError as error:
            promise(error.response["Error"]["Code"] != "PreconditionFailed", error)
    finally:
        gateway.kill()
