"""Owed (G1: a put is atomic; E2; W2: "nothing of it is saved"): a put that is refused has changed nothing.

Instead the directories that it made for its key stay. The deepest is listed as an object that nobody has put, they count against the quota,
and they keep the bucket from being deleted and a key of their name from being put.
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
    gateway(c, c.json("s3", "key", "create")) as s3,
):
    s3.create_bucket(Bucket="data")
    c.run("quota", "set", "/data", "--bytes", "1MB")
    s3.put_object(Bucket="data", Key="first", Body=bytes(900_000))
    key = "part-0" if CONTROL else "table/day=2/part-0"
    given(status(s3.put_object, Bucket="data", Key=key, Body=bytes(200_000)) == 403, "the put was not refused")
    listed = [it["Key"] for it in s3.list_objects_v2(Bucket="data")["Contents"]]
    promise(listed == ["first"], f"the put of {key} was refused, and the bucket now lists {listed}")
