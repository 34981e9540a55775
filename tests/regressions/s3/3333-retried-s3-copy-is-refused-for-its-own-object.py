"""Owed (P4, E2; s3.md: "The retry of a put or copy by an AWS SDK is not refused for its own object").

Instead, when the answer to a copy is lost, boto3's retry gets a definite no although the copy has been saved. A change of metadata
under `CopySourceIfMatch` fails on the ETag that it has changed itself. A copy whose source has since been rewritten or deleted gets
412 or 404, and so does an exclusive put of `dir/`.

With CONTROL=1 no answer is lost.
"""

import contextlib
import os
import subprocess

from botocore.exceptions import ClientError
from rig import BINARY, Cluster, given, promise
from s3_rig import balancer, connect

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)


@contextlib.contextmanager
def gateway(c, region="east"):
    """The endpoint of a new gateway."""
    command = [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"]
    serving = subprocess.Popen(command, env=c.env(region), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    try:
        endpoint = serving.stdout.readline().strip()
        given(endpoint.startswith("http://127.0.0.1:"), "the gateway did not start")
        yield endpoint
    finally:
        serving.kill()


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c, gateway(c) as endpoint:
    key, losses, broken = c.json("s3", "key", "create"), [], []
    other, s3 = connect(endpoint, key), connect(balancer(endpoint, losses), key, tries=3)
    c.run("mkdir", "/data"), c.run("put", "-", "/data/tagged", data=b"not written by S3")

    def call(method, name: str, meanwhile=lambda: None, **options) -> None:
        losses.extend([] if CONTROL else [meanwhile])
        try:
            method(Bucket="data", Key=name, **options)
        except ClientError as error:
            given(not losses, f"the first try failed: {error}")
            if error.response["ResponseMetadata"]["HTTPStatusCode"] < 500:
                broken.append(f"{name} was saved, and its call ends in {error.response['Error']['Code']}")

    etag = other.head_object(Bucket="data", Key="tagged")["ETag"]
    tagging = {"CopySourceIfMatch": etag, "MetadataDirective": "REPLACE", "Metadata": {"state": "done"}}
    call(s3.copy_object, "tagged", CopySource="data/tagged", **tagging)
    source = {"Bucket": "data", "Key": "latest"}
    other.put_object(**source, Body=b"1")
    call(s3.copy_object, "frozen", lambda: other.put_object(**source, Body=b"2"), CopySource=source, IfNoneMatch="*")
    call(s3.copy_object, "kept", lambda: other.delete_object(**source), CopySource=source)
    call(s3.put_object, "dir/", IfNoneMatch="*")
    promise(not broken, "; ".join(broken))
