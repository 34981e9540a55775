#!/usr/bin/env python3
"""Owed (G5, X2, W2): a key has the rights of its user. One who may not enter a directory stores nothing against its quota.

Instead: a multipart upload that was begun before the `chmod` takes parts for good. They fill the quota of the closed directory,
whose owner can then write nothing there, and can neither see the upload nor end it.
"""

import contextlib
import os
import subprocess

import boto3
import botocore.config
import botocore.exceptions
from rig import BINARY, Cluster, given, promise

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


def attempt(call, **arguments):
    with contextlib.suppress(botocore.exceptions.ClientError, botocore.exceptions.ConnectionClosedError):
        return call(**arguments)


with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c, contextlib.ExitStack() as stack:
    for name, who in ("alice", "1001:1001:500"), ("bob", "1002:1002:500"):
        c.run("issue", c.dir, f"user:{who}", c.root / name)
    gateway = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"], env=c.env(), stdout=subprocess.PIPE, text=True
    )
    stack.callback(gateway.kill)
    url, key = gateway.stdout.readline().strip(), c.json("--cluster", c.root / "bob", "s3", "key", "create")
    config = botocore.config.Config(retries={"total_max_attempts": 1}, s3={"addressing_style": "path"}, proxies={})
    bob = boto3.client(
        "s3",
        "us-east-1",
        endpoint_url=url,
        config=config,
        aws_access_key_id=key["access_key"],
        aws_secret_access_key=key["secret_key"],
    )

    alice = lambda *args, **more: c.attempt("--cluster", c.root / "alice", *args, **more)
    c.run("mkdir", "/team"), c.run("chown", "1001:500", "/team"), c.run("chmod", "770", "/team")
    c.run("quota", "set", "/team", "--bytes", "10MB")
    upload = bob.create_multipart_upload(Bucket="team", Key="k")["UploadId"]
    alice("chmod", "700", "/team")
    given(not attempt(bob.put_object, Bucket="team", Key="k", Body=b"x"), "the directory is not closed")

    if not os.environ.get("CONTROL"):
        attempt(bob.upload_part, Bucket="team", Key="k", UploadId=upload, PartNumber=1, Body=bytes(9_900_000))

    put = alice("put", "-", "/team/hers", data=bytes(1_000_000))
    promise(
        put.returncode == 0,
        f"a user who is shut out has filled the quota of her empty directory: {put.stderr.decode().strip()}",
    )
