"""Owed (G7): an object's metadata belongs to the bytes that it was put with.

Instead, once a tool has written the attribute `user.s3.digests` back as the same JSON with spaces, other bytes get the metadata
after `cp --attributes-only`. CONTROL=1 writes it back without spaces.
"""

import json
import os
import subprocess

from rig import Cluster, promise
from s3_rig import connect, gateway

SEPARATORS = (",", ":") if os.environ.get("CONTROL") else (", ", ": ")

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c, gateway(c) as endpoint:
    s3, data = connect(endpoint, c.json("s3", "key", "create")), c.mount() / "data"
    c.run("mkdir", "/data")
    s3.put_object(Bucket="data", Key="old", Body=b"first", Metadata={"run": "1"})
    digests = json.loads(os.getxattr(data / "old", "user.s3.digests"))
    os.setxattr(data / "old", "user.s3.digests", json.dumps(digests, separators=SEPARATORS).encode())
    subprocess.run(["cp", "--attributes-only", "-a", data / "old", data / "copy"], check=True)
    (data / "copy").write_bytes(b"other bytes, of another length")
    promise(not (got := s3.head_object(Bucket="data", Key="copy")["Metadata"]), f"other bytes have {got}")
