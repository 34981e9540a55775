"""Owed (M27, G4; semantics.md: a "no" to a write is the primary's): a delete in another region removes a key that was confirmed before it. `DeleteObject` does.

Instead `DeleteObjects` first looks for the bucket in its own region, which lags, and answers 404 `NoSuchBucket`. The object stays. The control uses `DeleteObject`.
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
def gateway(c, key, *flags, region="east"):
    """A client of a new gateway. It sends each request once."""
    serving = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0", *flags],
        env=c.env(region),
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        endpoint = serving.stdout.readline().strip()
        given(endpoint.startswith("http://127.0.0.1:"), "the gateway did not start")
        yield boto3.client(
            "s3",
            endpoint_url=endpoint,
            region_name="us-east-1",
            aws_access_key_id=key["access_key"],
            aws_secret_access_key=key["secret_key"],
            config=Config(retries={"total_max_attempts": 1}),
        )
    finally:
        serving.kill()


with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16, "--rtt", 300) as c:
    key = c.json("s3", "key", "create")
    c.run("sync", region="west")
    with gateway(c, key) as east, gateway(c, key, region="west") as west:
        west.list_buckets()
        for n in range(10):
            east.create_bucket(Bucket=(bucket := f"job-{n}"))
            east.put_object(Bucket=bucket, Key="tmp", Body=b"x")
            try:
                west.delete_object(Bucket=bucket, Key="tmp") if CONTROL else west.delete_objects(
                    Bucket=bucket, Delete={"Objects": [{"Key": "tmp"}]}
                )
            except ClientError as error:
                promise(
                    error.response["Error"]["Code"] != "NoSuchBucket",
                    f"in round {n} the delete of a confirmed object got NoSuchBucket",
                )
                raise
