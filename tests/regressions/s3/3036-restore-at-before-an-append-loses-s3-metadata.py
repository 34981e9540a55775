"""Owed (H1, G7, G9): `restore --at` brings back the version of that time, and an object's metadata belongs to its bytes.

Instead, if the object was appended to since, its bytes come back without `Content-Encoding` and the rest, with exit code 0.

With CONTROL=1 it is overwritten and not appended to.
"""

import contextlib
import gzip
import os
import subprocess

import boto3
import fsspec
from botocore.config import Config
from rig import BINARY, Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


@contextlib.contextmanager
def gateway(c, key, *flags):
    """A client of a new gateway. It sends each request once."""
    command = [BINARY, "s3", "serve", "--listen", "127.0.0.1:0", *flags]
    serving = subprocess.Popen(command, env=c.env(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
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
    Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c,
    gateway(c, c.json("s3", "key", "create")) as s3,
):
    fs, page = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml")), {"Bucket": "site", "Key": "page"}
    s3.create_bucket(Bucket="site")
    s3.put_object(**page, Body=(body := gzip.compress(b"page")), ContentEncoding="gzip", Metadata={"by": "alice"})
    then = c.json("history", "/site/page")[0]["time"]
    with fs.open("/site/page", "wb" if CONTROL else "ab") as file:
        file.write(b"by mistake")
    c.run("restore", "--at", then, "/site/page")
    got = s3.get_object(**page)
    given(got["Body"].read() == body, "other bytes came back")
    shown = got.get("ContentEncoding"), got["Metadata"]
    promise(shown == ("gzip", {"by": "alice"}), f"the restored object has {shown}")
