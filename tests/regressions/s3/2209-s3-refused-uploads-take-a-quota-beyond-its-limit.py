#!/usr/bin/env python3
"""Owed (W1, W2): no client takes a directory beyond its quota, and nothing of a refused write is saved.

Instead: beginning a multipart upload asks no quota, and its first part moves it under the quota with no check, even if that
part is then refused. Each refused upload takes the quota further beyond its limit, so removing all files gives no room back.
"""

import contextlib
import os
import subprocess

import boto3
import botocore.config
import botocore.exceptions
from rig import BINARY, Cluster, given, promise, within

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

    (
        c.run("mkdir", "/team"),
        c.run("chmod", "777", "/team"),
        c.run("quota", "set", "/team", "--files", 5, "--bytes", 10000),
    )
    saved = [bool(attempt(bob.put_object, Bucket="team", Key=f"f{i}", Body=bytes(2000))) for i in range(6)]
    given(saved == [True] * 5 + [False], "the quota is not full")

    for _ in range(30):
        if os.environ.get("CONTROL"):
            attempt(bob.put_object, Bucket="team", Key="more", Body=b"x")
        elif upload := attempt(bob.create_multipart_upload, Bucket="team", Key="more"):
            attempt(bob.upload_part, Bucket="team", Key="more", UploadId=upload["UploadId"], PartNumber=1, Body=b"x")

    given(within(30, lambda: not c.json("quota", "list")[0]["counting"]), "it is still counting")
    [it] = c.json("quota", "list")
    promise(
        it["files"] <= 5 and it["bytes"] <= 10000,
        f"a quota of 5 files and 10000 bytes holds {it['files']} and {it['bytes']}",
    )
