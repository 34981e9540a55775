#!/usr/bin/env python3
"""Owed (X8, G8): no bad input crashes a server, and no one user shuts others out.

Instead: a put whose metadata has the value `=?=` aborts the whole gateway, with all other users' requests. A client's
own retries would then abort the other gateways behind the same load balancer.
"""

import contextlib
import os
import subprocess

import boto3
import botocore.config
import botocore.exceptions
from rig import BINARY, Cluster, promise, within

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c, contextlib.ExitStack() as stack:
    gateway = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"], env=c.env(), cwd=c.root, stdout=subprocess.PIPE, text=True
    )
    stack.callback(gateway.kill)
    url, key = gateway.stdout.readline().strip(), c.json("s3", "key", "create", "--user", "1002:1002")
    config = botocore.config.Config(retries={"total_max_attempts": 1}, s3={"addressing_style": "path"}, proxies={})
    bob = boto3.client(
        "s3",
        "us-east-1",
        endpoint_url=url,
        config=config,
        aws_access_key_id=key["access_key"],
        aws_secret_access_key=key["secret_key"],
    )
    bob.create_bucket(Bucket="his")

    with contextlib.suppress(botocore.exceptions.ClientError, botocore.exceptions.BotoCoreError):
        bob.put_object(
            Bucket="his", Key="k", Body=b"x", Metadata={"note": "=??=" if os.environ.get("CONTROL") else "=?="}
        )

    promise(not within(3, lambda: gateway.poll() is not None), f"the gateway has died, with status {gateway.poll()}")
