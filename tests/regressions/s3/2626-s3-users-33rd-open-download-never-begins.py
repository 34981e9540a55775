"""Owed (G8, P6c): with no fault and no other user, a job that merges 40 objects, and so has them all open, is served, as 0.2.0 did.

Instead each download of 64 MiB or more holds 64 MiB until it ends, and a user gets only half of 4 GiB even on an idle gateway.
The 33rd `GetObject` waits for a minute, and by then the first 32 have been cut off for taking nothing.
"""

import contextlib
import os
import subprocess

import boto3
import botocore.config
import botocore.exceptions
from rig import BINARY, Cluster, promise

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c, contextlib.ExitStack() as stack:
    gateway = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"], env=c.env(), stdout=subprocess.PIPE, text=True
    )
    stack.callback(gateway.kill)
    c.run("issue", c.dir, "user:1001:1001", c.root / "alice")
    alice = "--cluster", c.root / "alice"
    url, key = gateway.stdout.readline().strip(), c.json(*alice, "s3", "key", "create")
    config = botocore.config.Config(
        retries={"total_max_attempts": 1}, s3={"addressing_style": "path"}, proxies={}, read_timeout=40
    )
    s3 = boto3.client(
        "s3",
        "us-east-1",
        endpoint_url=url,
        config=config,
        aws_access_key_id=key["access_key"],
        aws_secret_access_key=key["secret_key"],
    )
    s3.create_bucket(Bucket="team")

    c.run(*alice, "put", "-", "/team/run", data=bytes(100 << 20))
    streams = []
    for number in range(1, 9 if CONTROL else 41):
        try:
            streams.append(s3.get_object(Bucket="team", Key="run")["Body"])
        except (botocore.exceptions.ReadTimeoutError, botocore.exceptions.ClientError) as error:
            promise(False, f"download {number} did not begin: {error}")
