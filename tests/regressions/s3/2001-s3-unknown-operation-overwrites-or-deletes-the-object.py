"""Owed (G10): what the gateway does not support gets 501, and so changes nothing.

Instead an operation that it has never heard of is taken for a plain put or delete of the same key, and succeeds. UpdateObjectEncryption and PutObjectAnnotation
replace the object by their own request bodies, DeleteObjectAnnotation deletes it, RenameObject leaves an empty object at the target, and
DeleteBucketMetadataConfiguration deletes an empty bucket.
"""

import contextlib
import os
import subprocess

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError
from rig import BINARY, Cluster, given, promise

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


CALLS = {
    "update_object_encryption": {
        "ObjectEncryption": {"SSEKMS": {"KMSKeyArn": "arn:aws:kms:us-east-1:000000000000:key/example"}}
    },
    "put_object_annotation": {"AnnotationName": "label", "AnnotationPayload": b"cat"},
    "delete_object_annotation": {"AnnotationName": "label"},
    "rename_object": {"RenameSource": "data/twin"},
}
if CONTROL:
    CALLS = {"put_object_tagging": {"Tagging": {"TagSet": []}}, "delete_object_tagging": {}}

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c, gateway(c) as s3:
    given(any(hasattr(s3, name) for name in CALLS), "this boto3 is too old")
    s3.create_bucket(Bucket="data")
    harm = []
    for name in filter(lambda it: hasattr(s3, it), CALLS):
        for key in ("object", "twin"):
            s3.put_object(Bucket="data", Key=key, Body=b"precious")
        answer = status(getattr(s3, name), Bucket="data", Key="object", **CALLS[name])
        now = c.attempt("cat", "/data/object")
        if now.stdout != b"precious":
            harm.append(f"{name} gave {answer}, and the object is {'gone' if now.returncode else now.stdout[:20]}")
    s3.create_bucket(Bucket="empty")
    answer = status(s3.delete_bucket_cors if CONTROL else s3.delete_bucket_metadata_configuration, Bucket="empty")
    if c.attempt("stat", "/empty").returncode == 1:
        harm.append(f"delete_bucket_metadata_configuration gave {answer}, and the bucket is gone")
    promise(not harm, "; ".join(harm))
