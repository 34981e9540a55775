"""Owed (W6, W2, W9): a job can rewrite a file for ever in a quota that has room for two versions, through every client.

Instead the parts of a multipart upload pass for new files, to which the key's own last earlier version does not give way. boto3 and
`aws s3 cp` upload in parts from 8 MiB on, so the third upload of a checkpoint gets `QuotaExceeded`, and so does every later one.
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
    c.run("quota", "set", "/team", "--bytes", 25_000_000)

    for run in range(1, 5):
        try:
            if CONTROL:
                s3.put_object(Bucket="team", Key="checkpoint", Body=DATA)
            else:
                s3.upload_fileobj(io.BytesIO(DATA), "team", "checkpoint")
        except botocore.exceptions.ClientError as error:
            given(error.response["Error"]["Code"] == "QuotaExceeded", error)
            promise(False, f"upload {run} of 10 MB is refused: {c.json('quota', 'list')}")
