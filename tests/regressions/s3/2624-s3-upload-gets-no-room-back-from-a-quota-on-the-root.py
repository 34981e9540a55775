"""Owed (W4, W9): removing one's files gives their room to one's next write, and S3's parts count where the object will be.

Instead, if the quota is on `/`, a user's removed files do not give way to the parts of their upload. It gets `QuotaExceeded` though
the tree lists no object at all.
"""

import contextlib
import io
import os
import subprocess

import boto3
import botocore.config
import botocore.exceptions
from rig import BINARY, Cluster, given, promise

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
CONTROL = os.environ.get("CONTROL") == "1"
DATA = os.urandom(10_000_000)

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c, contextlib.ExitStack() as stack:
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
    c.run("quota", "set", "/team" if CONTROL else "/", "--bytes", 25_000_000)

    for run in range(1, 5):
        try:
            s3.upload_fileobj(io.BytesIO(DATA), "team", f"result-{run}")
        except botocore.exceptions.ClientError as error:
            given(error.response["Error"]["Code"] == "QuotaExceeded", error)
            promise(False, f"upload {run} of 10 MB is refused: {c.json('quota', 'list')}")
        s3.delete_object(Bucket="team", Key=f"result-{run}")
