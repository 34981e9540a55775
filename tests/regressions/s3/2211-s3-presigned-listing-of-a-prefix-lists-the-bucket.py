#!/usr/bin/env python3
"""Owed (G5): "No request is served without a signature that covers it."

Instead: a version 2 signature, which boto3 presigns with by default, does not cover `prefix`, and the gateway obeys it all the same.
Whoever is given a URL that lists one prefix of a private bucket can list all of the bucket.
"""

import contextlib
import http.client
import os
import subprocess
from urllib.parse import urlsplit

import boto3
import botocore.config
from rig import BINARY, Cluster, promise

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c, contextlib.ExitStack() as stack:
    gateway = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0", "--umask", "077"],
        env=c.env(),
        stdout=subprocess.PIPE,
        text=True,
    )
    stack.callback(gateway.kill)
    url, key = gateway.stdout.readline().strip(), c.json("s3", "key", "create", "--user", "1001:1001")
    config = botocore.config.Config(
        signature_version="s3v4" if os.environ.get("CONTROL") else None, s3={"addressing_style": "path"}, proxies={}
    )
    alice = boto3.client(
        "s3",
        "us-east-1",
        endpoint_url=url,
        config=config,
        aws_access_key_id=key["access_key"],
        aws_secret_access_key=key["secret_key"],
    )
    alice.create_bucket(Bucket="hers")
    for name in "shared/report", "hidden/plan":
        alice.put_object(Bucket="hers", Key=name, Body=b"x")

    link = urlsplit(alice.generate_presigned_url("list_objects", {"Bucket": "hers", "Prefix": "shared/"}))
    stranger = http.client.HTTPConnection(link.netloc)
    stranger.request("GET", "/hers/?" + link.query.replace("prefix=shared%2F", "prefix="))
    promise(b"hidden/plan" not in stranger.getresponse().read(), "a URL for the prefix shared/ lists hidden/plan")
