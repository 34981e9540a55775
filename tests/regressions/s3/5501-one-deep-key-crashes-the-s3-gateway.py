"""Owed (P6c, X8, G10; s3.md): a key may have 1,024 bytes, and is listed. No request crashes a gateway, and no user shuts others out.

Instead: a plain user puts one object whose key has 501 parts and 1,001 bytes. The next listing of that bucket, by anybody, overflows
the gateway's stack, and the process aborts under all its users. So does a `DeleteBucket` once the file has been removed by `rm`.
CONTROL=1 uses a key of the same length with 6 parts.
"""

# Needs 3 cores

import os
import subprocess

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from rig import BINARY, Cluster, given, promise, within

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
KEY = (("a" * 199 + "/") * 5 if os.environ.get("CONTROL") == "1" else "a/" * 500) + "f"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "/data"), c.run("chown", "1000:1000", "/data")
    key = c.json("s3", "key", "create", "--user", 1000)
    crashes = []

    def through_a_new_gateway(name: str, request) -> object:
        command = [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"]
        gateway = subprocess.Popen(command, env=c.env(), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        try:
            endpoint = gateway.stdout.readline().strip()
            given(endpoint.startswith("http://127.0.0.1:"), "the gateway did not start")
            keys = {"aws_access_key_id": key["access_key"], "aws_secret_access_key": key["secret_key"]}
            config = Config(retries={"total_max_attempts": 1})
            return request(boto3.client("s3", "us-east-1", endpoint_url=endpoint, config=config, **keys))
        except (BotoCoreError, ClientError):
            if within(5, lambda: gateway.poll() is not None):
                crashes.append(
                    f"{name} ends the gateway with {gateway.returncode}: {gateway.stderr.read().strip().splitlines()[-1:]}"
                )
        finally:
            gateway.kill()

    given(
        through_a_new_gateway("a put", lambda s3: s3.put_object(Bucket="data", Key=KEY, Body=b"x")),
        "the key was not taken",
    )
    listing = through_a_new_gateway("a listing", lambda s3: s3.list_objects_v2(Bucket="data"))
    c.run("rm", f"/data/{KEY}")
    through_a_new_gateway("the removal of the bucket", lambda s3: s3.delete_bucket(Bucket="data"))
    promise(not crashes, "; ".join(crashes))
    promise(listing and [it["Key"] for it in listing["Contents"]] == [KEY], "the listing lacks the key")
    print("held")
