"""Owed (W1, W5; quotas.md: a quota holds "for every writer, root included"): a quota stays until root removes it, or its directory.

Instead, if the directory was made by a put, a delete of its last object with root's key removes the directory and the quota with it. Nothing says so,
and the next put makes the directory again with no limit.
"""

import contextlib
import os
import subprocess

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError
from rig import BINARY, Cluster, given, promise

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
    gateway(c, c.json("s3", "key", "create", "--user", 0)) as s3,
):
    s3.create_bucket(Bucket="teams")
    if CONTROL:
        c.run("mkdir", "/teams/vision")
    s3.put_object(Bucket="teams", Key="vision/first", Body=b"1")
    c.run("quota", "set", "/teams/vision", "--bytes", "1MB")
    big = {"Bucket": "teams", "Key": "vision/big", "Body": bytes(1_100_000)}
    given(status(s3.put_object, **big) == 403, "the quota did not hold at first")
    s3.delete_object(Bucket="teams", Key="vision/first")
    promise(
        status(s3.put_object, **big) == 403,
        f"1.1 MB were saved under a quota of 1 MB, and the quotas are now {c.json('quota', 'list')}",
    )
