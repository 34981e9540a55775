"""Owed (G3, G4; s3.md: `dir/` "is listed as an object if it was put as one, or while it is empty"): a listing and a get agree on whether a key
exists, and a key that has been deleted is not listed.

Instead a directory that holds only symbolic links is listed as an object. A get of it gives 404, and a delete succeeds and leaves it listed.
So a copy of the bucket fails, and a program that deletes until the listing is empty never ends.
"""

import contextlib
import os
import subprocess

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
    c.run("mkdir", "-p", "/data/aliases")
    if not CONTROL:
        c.run("ln", "-s", "../model-7", "/data/aliases/latest")

    def listed():
        return [it["Key"] for it in s3.list_objects_v2(Bucket="data").get("Contents", [])]

    for key in listed():
        got, deleted = status(s3.get_object, Bucket="data", Key=key), status(s3.delete_object, Bucket="data", Key=key)
        promise(
            got == 200 and (deleted != 204 or key not in listed()),
            f"{key} is listed, its get gives {got}, its delete {deleted}, and then the listing is {listed()}",
        )
