"""Owed (s3.md: metadata "belongs to the bytes that it was put with, so a file that is then written without S3 has none").

Instead, if `cp --attributes-only -a` has made an empty copy of an object on a mount, and other bytes of the object's length
are written into that copy, S3 serves them with the object's `Content-Encoding` and metadata.

With CONTROL=1 the copy is a whole one, made by `cp -a`.
"""

import gzip
import os
import subprocess

from rig import Cluster, promise
from s3_rig import connect, gateway

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c, gateway(c) as endpoint:
    s3, point = connect(endpoint, c.json("s3", "key", "create")), c.mount()
    c.run("mkdir", "/data")
    packed = gzip.compress(b"text")
    s3.put_object(Bucket="data", Key="page", Body=packed, ContentEncoding="gzip", Metadata={"run": "1"})
    only = [] if CONTROL else ["--attributes-only"]
    subprocess.run(["cp", *only, "-a", point / "data/page", point / "data/copy"], check=True)
    (point / "data/copy").write_bytes(b"x" * len(packed))
    head = s3.head_object(Bucket="data", Key="copy")
    assert head["ContentLength"] == len(packed)
    got = head.get("ContentEncoding"), head["Metadata"]
    promise(got == (None, {}), f"plain bytes that were written on a mount have {got}")
