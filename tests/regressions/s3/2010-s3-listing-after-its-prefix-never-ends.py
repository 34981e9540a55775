"""Owed (P6c; s3.md: a page "costs about one lookup for each key and two requests for each directory that it returns"): a listing
whose `StartAfter` or `Marker` lies beyond all the keys of its prefix is answered at once, with no keys.

Instead, if the prefix's directory has over 1,000 entries, the gateway reads the first 1,000 again and again, and never answers.
It goes on after the caller has hung up, so each such request, and each retry, takes most of a core until the gateway is restarted.
"""

import contextlib
import os
import subprocess
import time

import boto3
from botocore.config import Config
from botocore.exceptions import ReadTimeoutError
from rig import BINARY, Cluster, given, promise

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


with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    (local := c.root / "local").mkdir()
    for n in range(900 if CONTROL else 1100):
        (local / f"{n:04}").touch()
    c.run("mkdir", "/logs")
    c.run("put", "-r", local, "/logs/day-1")
    with gateway(c, c.json("s3", "key", "create", "--read-only"), read_timeout=45) as s3:
        given(s3.list_objects_v2(Bucket="logs", Prefix="day-1/", MaxKeys=5)["KeyCount"] == 5, "a plain listing failed")
        began = time.monotonic()
        try:
            page = s3.list_objects_v2(Bucket="logs", Prefix="day-1/", StartAfter="day-2/0007")
        except ReadTimeoutError:
            page = None
        promise(
            page is not None, f"the listing had no answer after {time.monotonic() - began:.0f} s, in a healthy cluster"
        )
        promise(page["KeyCount"] == 0, f"it listed {page['KeyCount']} keys")
