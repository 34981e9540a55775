"""An S3 object that is copied from a short range of another keeps all of that one's blocks for good, and no quota counts them.

Owed: H5, "after the retention period the room of removed files is freed in every region", and M15, "a file never takes
more than twice its length". Instead, the last 100 bytes of a removed object keep all of its 80 MiB, in every region.
So three objects of 100 bytes, under a quota of 200 MiB, keep 240 MiB and its parity.
"""

import os
import subprocess
import time

import boto3
from rig import BINARY, Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
MIB = 1 << 20
BODY, FOOTER = 80 * MIB, 100

with Cluster("--regions", 1, "--storage-nodes", 6, "--shards", 8, "--retention", "1s") as c:
    key = c.json("s3", "key", "create")
    gateway = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"],
        env=c.env(),
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        s3 = boto3.client(
            "s3",
            endpoint_url=gateway.stdout.readline().strip(),
            region_name="us-east-1",
            aws_access_key_id=key["access_key"],
            aws_secret_access_key=key["secret_key"],
        )
        s3.create_bucket(Bucket="data")
        c.run("quota", "set", "/data", "--bytes", "200MiB")
        for number in range(3):
            data = os.urandom(BODY + FOOTER)
            c.run("put", "-", "/data/table", data=data)
            upload = {"Bucket": "data", "Key": f"footer-{number}"}
            upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
            if CONTROL:
                part = s3.upload_part(**upload, PartNumber=1, Body=data[BODY:])
            else:
                part = s3.upload_part_copy(
                    **upload, PartNumber=1, CopySource="data/table", CopySourceRange=f"bytes={BODY}-{BODY + FOOTER - 1}"
                )["CopyPartResult"]
            s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]})
            s3.delete_object(Bucket="data", Key="table")
            given(c.run("cat", f"/data/footer-{number}") == data[BODY:], "the copy has other bytes")
            time.sleep(4)
    finally:
        gateway.kill()

    used = lambda: int(c.run("df").split(b"\n")[1].split()[2])
    is_freed = within(45, lambda: used() < 10 * MIB)
    print(c.attempt("quota", "list").stdout.decode())
    promise(
        is_freed,
        f"three objects of {FOOTER} bytes are all that is left, and take {used() // MIB} MiB, 45 s after a retention of 1 s",
    )
