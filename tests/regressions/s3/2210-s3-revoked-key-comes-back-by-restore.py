#!/usr/bin/env python3
"""Owed (G6, `s3 key revoke --help`): a revocation ends a key "for good, and with it the URLs that it has presigned".

Instead: a revocation only replaces the key's file, whose old version stays in the history. After a `restore` of it, the key
is served again.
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

    given(attempt(bob.list_buckets), "the key does not work")
    c.run("--cluster", c.root / "bob", "s3", "key", "revoke", key["access_key"])
    if not os.environ.get("CONTROL"):
        c.attempt("--cluster", c.root / "bob", "restore", f"/.s3/keys/{key['access_key']}")
    promise(not attempt(bob.list_buckets), "a revoked key is served")
