"""Owed (G9, G3): `restore` undoes a delete, and a listing shows only keys that were put.

Instead, the prefixes that the delete had pruned come back without their marks. Once the object is deleted again, the listing
has the key `a/b/`, and the bucket cannot be deleted.

With CONTROL=1 the object is put again, and not restored.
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
        at = {"Bucket": "data", "Key": "a/b/c"}
        s3.put_object(**at, Body=b"bytes"), s3.delete_object(**at)
        if os.environ.get("CONTROL") == "1":
            s3.put_object(**at, Body=b"bytes")
        else:
            c.run("restore", "/data/a/b/c")
        s3.delete_object(**at)
        keys = [it["Key"] for it in s3.list_objects_v2(Bucket="data").get("Contents", [])]
        promise(not keys, f"the emptied bucket lists {keys}")
    finally:
        gateway.kill()
