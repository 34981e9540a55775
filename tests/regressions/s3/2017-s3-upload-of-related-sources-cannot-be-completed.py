"""Owed (G4: 503 means "try again"; G1; V4): in a healthy cluster, an upload whose parts have all been confirmed can be completed.

Instead, if its parts are copied from two objects that share stored bytes, one of them only a stretch from the middle, every completion gets 503
"the file was left open for too long, and its contents were given up", though nothing has been purged.
"""

import contextlib
import os
import subprocess
import time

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


MIB = 1 << 20

with (
    Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c,
    gateway(c, c.json("s3", "key", "create")) as s3,
):
    s3.create_bucket(Bucket="data")
    data = os.urandom(48 * MIB)
    s3.put_object(Bucket="data", Key="film", Body=data)

    def upload_of(key, *ranges):
        upload, parts = (
            {"Bucket": "data", "Key": key, "UploadId": s3.create_multipart_upload(Bucket="data", Key=key)["UploadId"]},
            [],
        )
        for number, (source, start, end) in enumerate(ranges, 1):
            part = s3.upload_part_copy(
                **upload,
                PartNumber=number,
                CopySource=f"data/{source}",
                CopySourceRange=f"bytes={start * MIB}-{end * MIB - 1}",
            )
            parts.append({"PartNumber": number, "ETag": part["CopyPartResult"]["ETag"]})
        return {**upload, "MultipartUpload": {"Parts": parts}}

    if CONTROL:
        s3.put_object(Bucket="data", Key="scene", Body=data[8 * MIB : 24 * MIB])
    else:
        s3.complete_multipart_upload(**upload_of("scene", ("film", 8, 24)))
    upload, answers = upload_of("trailer", ("scene", 0, 16), ("film", 32, 48)), []
    while len(answers) < 10 and 200 not in answers:
        time.sleep(min(len(answers), 1))
        answers.append(status(s3.complete_multipart_upload, **upload))
    promise(200 in answers, f"the completions gave {answers}")
    promise(c.run("cat", "/data/trailer") == data[8 * MIB : 24 * MIB] + data[32 * MIB :], "the object has other bytes")
