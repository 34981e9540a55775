"""Owed (P4, G7): completing an upload again gives the same answer.

Instead, boto3's retry gets 404 once a consumer has taken the object.

With CONTROL=1 it is taken once the call has returned.
"""

import os

from botocore.exceptions import ClientError
from rig import Cluster, given, promise
from s3_rig import balancer, connect, gateway

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c, gateway(c) as endpoint:
    key, losses, broken = c.json("s3", "key", "create"), [], []
    other, s3 = connect(endpoint, key), connect(balancer(endpoint, losses), key, tries=3)
    c.run("mkdir", "/data")

    def call(request, meanwhile) -> None:
        losses.append((lambda: None) if CONTROL else meanwhile)
        try:
            request()
        except ClientError as error:
            if error.response["ResponseMetadata"]["HTTPStatusCode"] < 500:
                broken.append(f"{error.operation_name} has taken effect, and ends in {error.response['Error']['Code']}")
        if CONTROL:
            meanwhile()

    job = {"Bucket": "data", "Key": "job"}
    job["UploadId"] = other.create_multipart_upload(**job)["UploadId"]
    parts = {"Parts": [{"PartNumber": 1, "ETag": other.upload_part(PartNumber=1, Body=b"run me once", **job)["ETag"]}]}
    call(
        lambda: s3.complete_multipart_upload(MultipartUpload=parts, **job),
        lambda: c.run("mv", "/data/job", "/data/taken"),
    )
    given(c.run("cat", "/data/taken") == b"run me once", "the object was not taken")
    promise(not broken, "; ".join(broken))
