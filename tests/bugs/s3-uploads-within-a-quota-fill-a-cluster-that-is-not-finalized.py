"""Owed (W1, W9; quotas.md: parts count "until the upload ends"): a job that uploads and deletes objects takes no more than its quota, also
between an upgrade and its `admin finalize`.

Instead the purge at the end of an upload takes every part for one that may be open, and the gateway does not notice. The parts stay
for the retention period, under no quota. So with no fault, a job with a quota of 25 MB fills the cluster.

TIDEWATER_OLD names the binary of 0.2.0, which founds the cluster.
"""

import contextlib
import io
import os
import subprocess

import boto3
import botocore.config
from rig import BINARY, Cluster, given, promise, within

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
CONTROL = os.environ.get("CONTROL") == "1"
DATA = os.urandom(10_000_000)
OLD = os.environ.get("TIDEWATER_OLD")
given(OLD, "name the binary of 0.2.0 in TIDEWATER_OLD")

cluster = Cluster()
shape = "--regions 2 --storage-nodes 3 --shards 4 --disk-size 150MB".split()
try:
    subprocess.run([OLD, "dev", "up", cluster.dir, *shape], check=True, capture_output=True)
finally:
    subprocess.run([OLD, "dev", "down", cluster.dir], capture_output=True)

with cluster as c, contextlib.ExitStack() as stack:
    if CONTROL:
        c.run("admin", "finalize")
    gateway = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"], env=c.env(), stdout=subprocess.PIPE, text=True
    )
    stack.callback(gateway.kill)
    c.run("issue", c.dir, "user:1001:1001", c.root / "alice")
    alice = "--cluster", c.root / "alice"
    url, key = gateway.stdout.readline().strip(), c.json(*alice, "s3", "key", "create")
    config = botocore.config.Config(
        retries={"total_max_attempts": 1}, s3={"addressing_style": "path"}, proxies={}, read_timeout=40
    )
    s3 = boto3.client(
        "s3",
        "us-east-1",
        endpoint_url=url,
        config=config,
        aws_access_key_id=key["access_key"],
        aws_secret_access_key=key["secret_key"],
    )
    s3.create_bucket(Bucket="team")
    c.run("quota", "set", "/team", "--bytes", 25_000_000)
    for _ in range(8):
        s3.upload_fileobj(io.BytesIO(DATA), "team", "scratch")
        s3.delete_object(Bucket="team", Key="scratch")

    def owned():
        return c.json(*alice, "quota", "users")[0]["bytes"]

    promise(within(20, lambda: owned() < 26_000_000), f"with a quota of 25 MB and no object, she owns {owned()} bytes")
