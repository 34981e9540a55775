"""Owed (G7; s3.md: metadata "belongs to the bytes that it was put with", and "`cp -a` keeps it").

Instead, after `shutil.copy2` of a plain object onto a compressed one, a get says `Content-Encoding: gzip` of the plain bytes, and
gives the old hash. After `cp -a` onto an object, a get gives no metadata at all.

With CONTROL=1 the targets are removed first.
"""

import contextlib
import gzip
import os
import shutil
import subprocess

import boto3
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
    site, wrong = c.mount() / "site", []
    s3.create_bucket(Bucket="site")
    s3.put_object(Bucket="site", Key="new", Body=b"plain", Metadata={"from": "new"})
    for name, copy in (
        ("copy2", shutil.copy2),
        ("cp-a", lambda *paths: subprocess.run(["cp", "-a", *paths], check=True)),
    ):
        s3.put_object(
            Bucket="site", Key=name, Body=gzip.compress(b"old"), ContentEncoding="gzip", Metadata={"md5": "old"}
        )
        if CONTROL:
            os.remove(site / name)
        copy(site / "new", site / name)
        got = s3.get_object(Bucket="site", Key=name)
        if (shown := (got["Body"].read(), got.get("ContentEncoding"), got["Metadata"])) != (
            b"plain",
            None,
            {"from": "new"},
        ):
            wrong.append((name, *shown))
    promise(not wrong, f"the copies show {wrong}")
