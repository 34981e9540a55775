"""Owed (G7): an object's metadata belongs to the bytes that it was put with.

Instead, other bytes of the same length get it after `cp --attributes-only`, if the object was copied from a range of another.
"""

import os
import subprocess

from rig import Cluster, promise
from s3_rig import connect, gateway

SIZE = 45 << 20

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2) as c, gateway(c) as endpoint:
    s3, data = connect(endpoint, c.json("s3", "key", "create")), c.mount() / "data"
    c.run("mkdir", "/data"), s3.put_object(Bucket="data", Key="source", Body=os.urandom(50 << 20))
    upload = {"Bucket": "data", "Key": "range"}
    upload["UploadId"] = s3.create_multipart_upload(**upload, Metadata={"run": "1"})["UploadId"]
    part = s3.upload_part_copy(**upload, PartNumber=1, CopySource="data/source", CopySourceRange=f"bytes=1-{SIZE}")
    parts = [{"PartNumber": 1, "ETag": part["CopyPartResult"]["ETag"]}]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    subprocess.run(["cp", "--attributes-only", "-a", data / "range", data / "copy"], check=True)
    (data / "copy").write_bytes(b"x" * SIZE)
    promise(not (got := s3.head_object(Bucket="data", Key="copy")["Metadata"]), f"other bytes have {got}")
