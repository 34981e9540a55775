"""Owed (G3, P2; s3.md: `dir/` "is listed as an object if it was put as one"): once a put of `dir/` has been answered with 200, that object is
there until somebody deletes it.

Instead, if the last object below it is being deleted at that moment, the directory is removed after the put has marked it, and the key is gone.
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
    end, n = time.monotonic() + (15 if CONTROL else 60), 0
    while time.monotonic() < end:
        n += 1
        s3.put_object(Bucket="data", Key=f"out-{n}/old", Body=b"1")
        deleting = other.submit(s3.delete_object, Bucket="data", Key=f"out-{n}/old")
        deleting.result() if CONTROL else time.sleep(random.random() * 0.004)
        put = status(s3.put_object, Bucket="data", Key=f"out-{n}/")
        deleting.result()
        promise(
            put != 200 or status(s3.head_object, Bucket="data", Key=f"out-{n}/") != 404,
            f"in round {n} the put of out-{n}/ was confirmed, nobody deleted that key, and it is not there",
        )
