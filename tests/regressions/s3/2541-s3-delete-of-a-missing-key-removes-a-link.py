"""Owed (G3, G9; s3.md: an object is a regular file): deleting a key that is not there changes nothing.

Instead, if a symbolic link or a special file has that name, the key is not listed and its head is 404, but its delete removes the link. All paths through it then
lead nowhere. The control deletes another missing key.
"""

import contextlib
import os
import subprocess

import boto3
from botocore.config import Config
from rig import BINARY, Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


@contextlib.contextmanager
def gateway(c, key, *flags, region="east"):
    """A client of a new gateway. It sends each request once."""
    serving = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0", *flags],
        env=c.env(region),
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        endpoint = serving.stdout.readline().strip()
        given(endpoint.startswith("http://127.0.0.1:"), "the gateway did not start")
        yield boto3.client(
            "s3",
            endpoint_url=endpoint,
            region_name="us-east-1",
            aws_access_key_id=key["access_key"],
            aws_secret_access_key=key["secret_key"],
            config=Config(retries={"total_max_attempts": 1}),
        )
    finally:
        serving.kill()


with (
    Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c,
    gateway(c, c.json("s3", "key", "create")) as s3,
):
    c.run("mkdir", "-p", "/data/v7")
    c.run("put", "-", "/data/v7/model", data=b"weights")
    c.run("ln", "-s", "v7", "/data/latest")
    given([it["Key"] for it in s3.list_objects_v2(Bucket="data")["Contents"]] == ["v7/model"], "the link is listed")
    s3.delete_object(Bucket="data", Key="other" if CONTROL else "latest")
    promise(b"latest" in c.run("ls", "/data"), "the delete of a key that was not there has removed a symbolic link")
