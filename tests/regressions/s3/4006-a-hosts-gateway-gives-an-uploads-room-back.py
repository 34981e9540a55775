"""W9: an upload that has ended takes no room in a quota, though a gateway with a `host` credential may not purge its parts."""

import os

from rig import Cluster, promise, within
from s3_rig import connect, gateway

PART = os.urandom(6_000_000)

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 2) as c:
    c.run("issue", c.dir, "host", host := c.root / "host.toml")
    c.run("mkdir", "/bucket")
    c.run("quota", "set", "/bucket", "--bytes", "10MB")
    with gateway(c, "east", "--cluster", str(host)) as endpoint:
        s3, where = connect(endpoint, c.json("s3", "key", "create"), tries=3), {"Bucket": "bucket", "Key": "object"}
        used = lambda: c.json("quota", "list")[0]["bytes"]

        def begin():
            upload = {**where, "UploadId": s3.create_multipart_upload(**where)["UploadId"]}
            return upload, s3.upload_part(**upload, PartNumber=1, Body=PART)["ETag"]

        s3.abort_multipart_upload(**begin()[0])
        promise(within(30, lambda: used() == 0), f"an aborted upload keeps {used()} bytes")
        upload, tag = begin()
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": tag}]})
        promise(within(30, lambda: used() == len(PART)), f"an object of {len(PART)} bytes takes {used()}")
        promise(s3.get_object(**where)["Body"].read() == PART, "the object is wrong")
