"""Owed (G2: `If-Match` is decided "in the same step as the save"; E3: a definite no was true at some moment): a put gets 412 only if the key
has had another ETag. With `If-Match: *`, only if it has been missing.

Instead the condition is tested before the body is read, and the save then requires that very version. So `If-Match: *` fails whenever another put
comes between, and so does an ETag if that put has the same bytes.
"""

import contextlib
import os
import subprocess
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
):
    s3.create_bucket(Bucket="data")
    it = {"Bucket": "data", "Key": "heartbeat", "Body": b"alive"}
    refused = {}
    for condition in "*", s3.put_object(**it)["ETag"]:
        with ThreadPoolExecutor(1 if CONTROL else 4) as pool:
            refused[condition] = list(
                pool.map(lambda _: status(s3.put_object, **it, IfMatch=condition), range(100))
            ).count(412)
    promise(not any(refused.values()), f"the key had one ETag throughout, and so many of 100 puts got 412: {refused}")
