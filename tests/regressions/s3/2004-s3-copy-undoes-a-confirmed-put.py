"""Owed (G1: a copy is atomic; G3: "In the primary region requests are linearizable"): if an object is copied onto itself, which is how S3 changes
metadata, while a put replaces it, then in either order it ends with the put's bytes.

Instead the copy reads its source in one step and saves in another, with no condition, also if it has `x-amz-copy-source-if-match`. A put that is
confirmed between the two is undone, and both get 200.
"""

import contextlib
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError
from rig import BINARY, Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


@contextlib.contextmanager
def gateway(c, key, **config):
    """A client of a new gateway. It sends each request once, unless `config` says otherwise."""
    serving = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"],
        env=c.env(),
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        yield boto3.client(
            "s3",
            endpoint_url=serving.stdout.readline().strip(),
            region_name="us-east-1",
            aws_access_key_id=key["access_key"],
            aws_secret_access_key=key["secret_key"],
            config=Config(**{"retries": {"total_max_attempts": 1}, "max_pool_connections": 32, **config}),
        )
    finally:
        serving.kill()


def status(call, **arguments):
    try:
        return call(**arguments)["ResponseMetadata"]["HTTPStatusCode"]
    except ClientError as error:
        return error.response["ResponseMetadata"]["HTTPStatusCode"]


with (
    Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c,
    gateway(c, c.json("s3", "key", "create")) as s3,
    ThreadPoolExecutor(1) as other,
):
    s3.create_bucket(Bucket="data")
    it, end, n = {"Bucket": "data", "Key": "report"}, time.monotonic() + (15 if CONTROL else 60), 0
    while time.monotonic() < end:
        n += 1
        etag = s3.put_object(**it, Body=b"old")["ETag"]
        labelling = other.submit(
            status,
            s3.copy_object,
            **it,
            CopySource=it,
            CopySourceIfMatch=etag,
            MetadataDirective="REPLACE",
            Metadata={"seen": "yes"},
        )
        labelling.result() if CONTROL else time.sleep(random.random() * 0.002)
        s3.put_object(**it, Body=b"new")
        copied, now = labelling.result(), s3.get_object(**it)["Body"].read()
        promise(
            now == b"new",
            f"in round {n} the put of b'new' was confirmed, the copy gave {copied}, and the object has {now}",
        )
