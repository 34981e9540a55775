"""Owed (G8, E3): DeleteObjects deletes the keys that it names, and no other.

Instead two lawful ways to write a key in XML are misread. A CDATA section is dropped, so `report<![CDATA[&old]]>` deletes `report`. A character reference from
U+10000 to U+FFFFF, as Python's ElementTree writes for an emoji, makes the whole batch MalformedXML.
"""

import base64
import contextlib
import os
import subprocess
import zlib

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError
from rig import BINARY, Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


@contextlib.contextmanager
def gateway(c):
    key = c.json("s3", "key", "create", "--user", 0)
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
            config=Config(retries={"total_max_attempts": 1}),
        )
    finally:
        serving.kill()


def status(call, **arguments):
    try:
        return call(**arguments)["ResponseMetadata"]["HTTPStatusCode"]
    except ClientError as error:
        return error.response["ResponseMetadata"]["HTTPStatusCode"]


def respell(request, **_):
    """The same XML document, in other bytes."""
    request.data = request.body.replace(b"&amp;old", b"<![CDATA[&old]]>").replace("\U0001f600".encode(), b"&#128512;")
    if "x-amz-checksum-crc32" in request.headers:
        request.headers.replace_header(
            "x-amz-checksum-crc32", base64.b64encode(zlib.crc32(request.data).to_bytes(4, "big")).decode()
        )


with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c, gateway(c) as s3:
    s3.create_bucket(Bucket="data")
    for key in ("report", "report&old", "\U0001f600"):
        s3.put_object(Bucket="data", Key=key, Body=b"1")
    if not CONTROL:
        s3.meta.events.register("before-sign.s3.DeleteObjects", respell)
    answers = [
        status(s3.delete_objects, Bucket="data", Delete={"Objects": [{"Key": key}]})
        for key in ("report&old", "\U0001f600")
    ]
    left = [it["Key"] for it in s3.list_objects_v2(Bucket="data").get("Contents", [])]
    promise(
        "report" in left and "\U0001f600" not in left,
        f"deleting `report&old` and an emoji gave {answers}, and left {ascii(left)} where ['report'] is due",
    )
