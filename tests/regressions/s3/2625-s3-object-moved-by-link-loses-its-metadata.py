"""Owed (G7, V2): metadata is saved with its object, and the names of a file have the same attributes.

Instead the gateway takes a new hard link for a rewrite, though no byte has changed. An object that is published by `ln` and `rm`, or
by `cp -al`, is served without its metadata, `Content-Type` and `Content-Encoding`, so its readers take gzip for text.
"""

import contextlib
import gzip
import os
import subprocess

import boto3
import botocore.config
from rig import BINARY, Cluster, promise

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
CONTROL = os.environ.get("CONTROL") == "1"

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

    sent = {"ContentType": "text/csv", "ContentEncoding": "gzip", "Metadata": {"run": "7"}}
    s3.put_object(Bucket="team", Key="incoming", Body=gzip.compress(b"day,price\n"), **sent)
    if CONTROL:
        c.run(*alice, "mv", "/team/incoming", "/team/prices")
    else:
        c.run(*alice, "ln", "/team/incoming", "/team/prices"), c.run(*alice, "rm", "/team/incoming")
    head = s3.head_object(Bucket="team", Key="prices")
    got = {name: head.get(name) for name in sent}
    promise(got == sent, f"it was put with {sent}, and is served with {got}")
