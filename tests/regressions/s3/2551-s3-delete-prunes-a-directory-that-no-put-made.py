"""Owed (G9: "A delete removes only empty directories that puts made").

Instead, once the object `dir/` has been put and deleted, as Hadoop's connector does with its markers, a directory from `mkdir` counts as a put's, and goes with its last file.
The control leaves the marker out.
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
    c.run("mkdir", "-p", "/data/inbox")
    c.run("put", "-", "/data/inbox/file", data=b"x")
    if not CONTROL:
        s3.put_object(Bucket="data", Key="inbox/")
        s3.delete_object(Bucket="data", Key="inbox/")
    s3.delete_object(Bucket="data", Key="inbox/file")
    promise(b"inbox" in c.run("ls", "/data"), "the delete of a file has removed a directory that `mkdir` had made")
