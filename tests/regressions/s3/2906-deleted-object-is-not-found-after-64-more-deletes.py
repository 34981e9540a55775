"""Owed (G9, H1, E3): within the retention period `restore` undoes a delete.

Instead, it looks only into the last 64 directories that had the path, and each put and delete in an otherwise empty prefix makes
and removes one. So after 64 of those it says "no such file or directory".

With CONTROL=1 there are ten.
"""

import os
import subprocess

import boto3
from rig import BINARY, Cluster, given, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    key = c.json("s3", "key", "create")
    gateway = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"], env=c.env(), stdout=subprocess.PIPE, text=True
    )
    try:
        given(endpoint := gateway.stdout.readline().strip(), "the gateway did not come up")
        s3 = boto3.client(
            "s3",
            "us-east-1",
            endpoint_url=endpoint,
            aws_access_key_id=key["access_key"],
            aws_secret_access_key=key["secret_key"],
        )
        c.run("mkdir", "/data")
        for n in range(10 if os.environ.get("CONTROL") == "1" else 70):
            (
                s3.put_object(Bucket="data", Key=f"queue/{n}", Body=b"bytes"),
                s3.delete_object(Bucket="data", Key=f"queue/{n}"),
            )
        done = c.attempt("restore", "/data/queue/0")
        promise(done.returncode == 0, done.stderr.decode())
    finally:
        gateway.kill()
