"""Owed (G7: "Completing an upload again gives the same answer"; P4 with P8): however often the completion of one upload is sent, it
takes effect once, and is not told "no" because of its own effect.

Instead a repeat that comes while the first is still at work, as a client's retry after a timeout or a broken connection does, saves
the object a second time. With `If-None-Match: *` one of the two gets 412 for the upload's own object, so its writer believes that it has lost. Without it
`restore` no longer brings back the object that the upload replaced.
"""

import contextlib
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError
from rig import BINARY, Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


@contextlib.contextmanager
def gateway(c, key, **config):
    """A client of a new gateway. It sends each request once, unless `config` says otherwise."""
    serving = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"],
        env=c.env(),
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        yield boto3.client(
            "s3",
            endpoint_url=serving.stdout.readline().strip(),
            region_name="us-east-1",
            aws_access_key_id=key["access_key"],
            aws_secret_access_key=key["secret_key"],
            config=Config(**{"retries": {"total_max_attempts": 1}, "max_pool_connections": 32, **config}),
        )
    finally:
        serving.kill()


def status(call, **arguments):
    try:
        return call(**arguments)["ResponseMetadata"]["HTTPStatusCode"]
    except ClientError as error:
        return error.response["ResponseMetadata"]["HTTPStatusCode"]


with (
    Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c,
    gateway(c, c.json("s3", "key", "create")) as s3,
):
    s3.create_bucket(Bucket="data")

    def complete_twice(key, **condition):
        upload = {
            "Bucket": "data",
            "Key": key,
            "UploadId": s3.create_multipart_upload(Bucket="data", Key=key)["UploadId"],
        }
        parts = {
            "Parts": [{"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"new" * 2000)["ETag"]}]
        }
        with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
            return list(
                pool.map(
                    lambda _: status(s3.complete_multipart_upload, **upload, MultipartUpload=parts, **condition),
                    range(2),
                )
            )

    refused = saved_twice = 0
    for n in range(40):
        answers = complete_twice(f"only-{n}", IfNoneMatch="*")
        refused += 200 in answers and any(400 <= it < 500 for it in answers)
        complete_twice(f"plain-{n}")
        saved_twice += len(c.json("history", f"/data/plain-{n}")) > 1
    promise(
        not refused and not saved_twice,
        f"of 40 uploads each, {refused} were refused for their own object, and {saved_twice} were saved twice",
    )
