"""Owed (I2, G7): after an import that exits with 0, every file is there with its extended attributes.

Instead, if the source is an S3 object (on a mount, or a `cp -a` of one) whose time has changed, the second import saves it with
empty digests. A get of the copy then gives its compressed bytes with no `Content-Encoding`, type or metadata.

With CONTROL=1 the source is not touched.
"""

import os

from rig import Cluster, given, promise
from s3_rig import connect, gateway

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c, gateway(c) as endpoint:
    s3, point = connect(endpoint, c.json("s3", "key", "create")), c.mount()
    c.run("mkdir", "/data")

    def get(bucket: str) -> tuple:
        got = s3.get_object(Bucket=bucket, Key="page")
        return got.get("ContentEncoding"), got["ContentType"], got["Metadata"]

    s3.put_object(
        Bucket="data",
        Key="page",
        Body=b"packed",
        ContentEncoding="gzip",
        ContentType="text/html",
        Metadata={"run": "1"},
    )
    c.run("import", point / "data", "/copy")
    given(get("copy") == get("data"), f"the first import gives {get('copy')}")
    if not CONTROL:
        os.utime(point / "data/page", (1e9, 1e9))
    c.run("import", point / "data", "/copy")
    promise(get("copy") == get("data"), f"the source has {get('data')}, and its copy {get('copy')}")
