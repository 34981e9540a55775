"""Owed (H1; s3.md: "delete, overwrite: the old version stays for the retention period, and `tidewater restore` brings it back").

Instead `restore` says "no such file or directory" for every object of a prefix that has been empty since, because the gateway has removed the
prefix's directory. Once another object is put under that prefix, as when a job replaces a table, `restore` of the directory fails too.
`history` still lists the version.
"""

import contextlib
import os
import subprocess

import boto3
from botocore.config import Config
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


with (
    Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c,
    gateway(c, c.json("s3", "key", "create")) as s3,
):
    s3.create_bucket(Bucket="data")
    failures = []
    for prefix, is_used_again in ("report", False), ("table", True):
        if CONTROL:
            s3.put_object(Bucket="data", Key=f"{prefix}/neighbour", Body=b"")
        s3.put_object(Bucket="data", Key=f"{prefix}/old", Body=b"precious")
        s3.delete_object(Bucket="data", Key=f"{prefix}/old")
        if is_used_again:
            s3.put_object(Bucket="data", Key=f"{prefix}/new", Body=b"new")
        path = f"/data/{prefix}/old"
        versions, done = c.json("history", path), c.attempt("restore", path)
        if done.returncode or c.attempt("cat", path).stdout != b"precious":
            failures.append(
                f"history lists {len(versions)} version, and restore exits with {done.returncode}: {done.stderr.decode().strip()}"
            )
    promise(not failures, "; ".join(failures))
