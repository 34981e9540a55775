"""Owed (I2, G7): after an import that exits with 0, every file is there with its extended attributes.

Instead, if the source is an S3 object (on a mount, or a `cp -a` of one) whose time has changed, the second import saves it with
empty digests. A get of the copy then gives its compressed bytes with no `Content-Encoding`, type or metadata.

With CONTROL=1 the source is not touched.
"""

import contextlib
import os
import subprocess

import boto3
from botocore.config import Config
from rig import BINARY, Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


@contextlib.contextmanager
def gateway(c, region="east", *flags):
    """The endpoint of a new gateway."""
    command = [BINARY, "s3", "serve", "--listen", "127.0.0.1:0", *flags]
    serving = subprocess.Popen(command, env=c.env(region), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    try:
        endpoint = serving.stdout.readline().strip()
        given(endpoint.startswith("http://127.0.0.1:"), "the gateway did not start")
        yield endpoint
    finally:
        serving.kill()


def connect(endpoint: str, key: dict, tries: int = 1):
    keys = {"aws_access_key_id": key["access_key"], "aws_secret_access_key": key["secret_key"]}
    config = Config(retries={"total_max_attempts": tries, "mode": "standard"}, max_pool_connections=100)
    return boto3.client("s3", "us-east-1", endpoint_url=endpoint, config=config, **keys)


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c, gateway(c) as endpoint:
    s3, point = connect(endpoint, c.json("s3", "key", "create")), c.mount()
    c.run("mkdir", "/data")

    def get(bucket: str) -> tuple:
        got = s3.get_object(Bucket=bucket, Key="page")
        return got.get("ContentEncoding"), got["ContentType"], got["Metadata"]

    s3.put_object(
        Bucket="data",
        Key="page",
        Body=b"packed",
        ContentEncoding="gzip",
        ContentType="text/html",
        Metadata={"run": "1"},
    )
    c.run("import", point / "data", "/copy")
    given(get("copy") == get("data"), f"the first import gives {get('copy')}")
    if not CONTROL:
        os.utime(point / "data/page", (1e9, 1e9))
    c.run("import", point / "data", "/copy")
    promise(get("copy") == get("data"), f"the source has {get('data')}, and its copy {get('copy')}")
