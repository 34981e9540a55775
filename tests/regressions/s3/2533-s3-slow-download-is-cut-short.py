"""Owed (Q2, G8; s3.md: a get is cut short only "if it cannot go on"): a slow caller gets its whole object from a healthy cluster. The gateway means to wait 60 s for it.

Instead the gateway begins the next reads of 16 MiB and does not drive them while it waits for the caller, though their timeouts of 30 s run. So downloads that
pause for 33 s are cut off, with default settings. In the control they pause for 5 s.
"""

import contextlib
import os
import subprocess
import time

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError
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


def length_of(body):
    got = 0
    with contextlib.suppress(BotoCoreError):
        while piece := body.read(1 << 20):
            got += len(piece)
    return got


SIZE, KEYS = 64 << 20, "abcdefghijkl"
with (
    Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c,
    gateway(c, c.json("s3", "key", "create")) as s3,
):
    c.run("mkdir", "/data")
    c.run("put", "-", "/original", data=bytes(SIZE))
    for key in KEYS:
        c.run("cp", "/original", f"/data/{key}")
    began = time.monotonic()
    bodies = [s3.get_object(Bucket="data", Key=key)["Body"] for key in KEYS]
    time.sleep(5 if CONTROL else 33)
    for body in bodies:
        given(time.monotonic() - began < 57, "the machine is too slow")
        got = length_of(body)
        promise(got == SIZE, f"with no fault, a download of {SIZE} bytes ended after {got}")
