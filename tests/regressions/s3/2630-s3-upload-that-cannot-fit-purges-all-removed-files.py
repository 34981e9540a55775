"""Owed (W6, E2, H1; quotas.md: "A write that is refused, denied or abandoned purges nothing"): an upload that the quota refuses leaves its
user's removed files restorable.

Instead each part of a multipart upload counts as a write that has succeeded. So one `upload_file` of an object that is larger than the
whole quota erases the user's history there for good, and then fails and is aborted.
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
GOOD, TOO_LARGE = os.urandom(10_000_000), bytes(40_000_000)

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
    s3.put_object(Bucket="team", Key="results", Body=GOOD)
    s3.delete_object(Bucket="team", Key="results")
    if CONTROL:
        c.attempt(*alice, "put", "-", "/team/dump", data=TOO_LARGE)
    else:
        with contextlib.suppress(botocore.exceptions.ClientError, botocore.exceptions.ConnectionClosedError):
            s3.upload_fileobj(io.BytesIO(TOO_LARGE), "team", "dump")
    given(c.attempt("cat", "/team/dump").returncode == 1, "the upload was not refused")
    restored = c.attempt(*alice, "restore", "/team/results")
    promise(
        c.attempt("cat", "/team/results").stdout == GOOD,
        f"the upload was refused, and `restore` says {restored.stderr}",
    )
