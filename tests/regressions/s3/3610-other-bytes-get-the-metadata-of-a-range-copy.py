"""Owed (G7): an object's metadata belongs to the bytes that it was put with.

Instead, other bytes of the same length got it after `cp --attributes-only`, if the object was copied from a range of another.
The ranges lie within a span, across spans, and across the slices and the hole of a file that was changed in place.
"""

import os
import subprocess

from rig import Cluster, promise
from s3_rig import connect, gateway

MIB = 1 << 20
RANGES = [("source", 5, 6 * MIB), ("source", 1, 45 * MIB), ("patched", 3 * MIB + 1, 52 * MIB)]

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2) as c, gateway(c) as endpoint:
    s3, data = connect(endpoint, c.json("s3", "key", "create")), c.mount() / "data"
    c.run("mkdir", "/data"), s3.put_object(Bucket="data", Key="source", Body=os.urandom(50 * MIB))
    c.run("cp", "/data/source", "/data/patched")
    with (data / "patched").open("r+b") as file:
        file.seek(20 * MIB), file.write(b"changed"), file.truncate(60 * MIB)
    for source, start, size in RANGES:
        upload = {"Bucket": "data", "Key": f"range-{start}"}
        upload["UploadId"] = s3.create_multipart_upload(**upload, Metadata={"run": "1"})["UploadId"]
        copied = {"CopySource": f"data/{source}", "CopySourceRange": f"bytes={start}-{start + size - 1}"}
        etag = s3.upload_part_copy(**upload, PartNumber=1, **copied)["CopyPartResult"]["ETag"]
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
        original = data / upload["Key"]
        for kind, text, owed in ("other", b"x" * size, {}), ("same", original.read_bytes(), {"run": "1"}):
            copy = data / f"{kind}-{start}"
            subprocess.run(["cp", "--attributes-only", "-a", original, copy], check=True)
            copy.write_bytes(text)
            got = s3.head_object(Bucket="data", Key=copy.name)["Metadata"]
            promise(got == owed, f"{kind} bytes than {copied} have {got}")
