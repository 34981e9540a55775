"""Owed (G7): an object's metadata belongs to the bytes that it was put with.

Instead, other bytes of the same length get it after `cp --attributes-only`, if the object's digests have no CRC. The
script takes that out, which leaves them as they were stored before 0.3.0.
"""

import json
import os
import subprocess

from rig import Cluster, given, promise
from s3_rig import connect, gateway

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c, gateway(c) as endpoint:
    s3, data = connect(endpoint, c.json("s3", "key", "create")), c.mount() / "data"
    c.run("mkdir", "/data"), s3.put_object(Bucket="data", Key="old", Body=b"first", Metadata={"run": "1"})
    digests = json.loads(os.getxattr(data / "old", "user.s3.digests"))
    del digests["crc"]
    os.setxattr(data / "old", "user.s3.digests", json.dumps(digests).encode())
    given(bool(s3.head_object(Bucket="data", Key="old")["Metadata"]), "the object has lost its metadata")
    subprocess.run(["cp", "--attributes-only", "-a", data / "old", data / "copy"], check=True)
    (data / "copy").write_bytes(b"other")
    promise(not (got := s3.head_object(Bucket="data", Key="copy")["Metadata"]), f"other bytes have {got}")
