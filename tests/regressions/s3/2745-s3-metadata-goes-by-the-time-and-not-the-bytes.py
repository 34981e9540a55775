"""Owed (G7): an object's metadata belongs to the bytes that it was put with.

Instead it goes by length and mtime. It stays on other bytes after an update that keeps the time, and is lost from the same bytes by a `touch` and
a move by link.

CONTROL=1: nobody sets a time.
"""

import os
import subprocess

import boto3
from rig import BINARY, Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    key = c.json("s3", "key", "create")
    gateway = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"], env=c.env(), stdout=subprocess.PIPE, text=True
    )
    try:
        endpoint = gateway.stdout.readline().strip()
        given(endpoint, "the gateway did not come up")
        s3 = boto3.client(
            "s3",
            "us-east-1",
            endpoint_url=endpoint,
            aws_access_key_id=key["access_key"],
            aws_secret_access_key=key["secret_key"],
        )
        c.run("mkdir", "/data")
        data = c.mount() / "data"
        for name in ("changed", "same"):
            s3.put_object(Bucket="data", Key=name, Body=b"epoch 1", Metadata={"hash": "of epoch 1"})
        before = os.stat(data / "changed")
        (data / "changed").write_bytes(b"epoch 9")
        if not CONTROL:
            os.utime(data / "changed", ns=(before.st_atime_ns, before.st_mtime_ns)), os.utime(data / "same")
        os.link(data / "same", data / "moved"), os.unlink(data / "same")
        changed, moved = (s3.head_object(Bucket="data", Key=name)["Metadata"] for name in ("changed", "moved"))
        promise(moved and not changed, f"the changed file has the metadata {changed}, and the unchanged one {moved}")
    finally:
        gateway.kill()
