"""Owed (G8, P8; python.md: the directories above a file that is opened to write "stay"): the delete of one object costs no other file its save.

Instead the delete of a prefix's last object prunes its directory, though Python is writing a file there. That close raises FileNotFoundError, and the bytes are gone.
The gateway's own puts make the directory again, and a mount's writer keeps it. In the control the delete comes before the open.
"""

import contextlib
import os
import subprocess

import boto3
import fsspec
from botocore.config import Config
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


with (
    Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c,
    gateway(c, c.json("s3", "key", "create")) as s3,
):
    fs, old = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml")), {"Bucket": "data", "Key": "queue/1"}
    s3.create_bucket(Bucket="data")
    s3.put_object(**old, Body=b"consumed")
    if CONTROL:
        s3.delete_object(**old)
    with contextlib.suppress(FileNotFoundError), fs.open("/data/queue/2", "wb") as file:
        file.write(b"an hour of work")
        if not CONTROL:
            s3.delete_object(**old)
    promise(fs.exists("/data/queue/2"), "the delete of queue/1 has failed the save of queue/2")
