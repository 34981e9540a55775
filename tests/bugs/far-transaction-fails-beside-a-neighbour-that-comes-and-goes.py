"""Owed (Q2, E3; s3.md: another client that was writing a file in a pruned prefix makes it again for its save).

Instead, a far Python transaction of two files raises `FileNotFoundError`, and saves nothing, while a client in the primary puts and
deletes another key of the prefix.

With CONTROL=1 the same files are written without a transaction.
"""

import contextlib
import os
import subprocess
import threading
import time

import boto3
import fsspec
from botocore.config import Config
from rig import BINARY, Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


@contextlib.contextmanager
def gateway(c, region="east", *flags):
    """The endpoint of a new gateway."""
    command = [BINARY, "s3", "serve", "--listen", "127.0.0.1:0", *flags]
    serving = subprocess.Popen(command, env=c.env(region), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    try:
        endpoint = serving.stdout.readline().strip()
        given(endpoint.startswith("http://127.0.0.1:"), "the gateway did not start")
        yield endpoint
    finally:
        serving.kill()


def connect(endpoint: str, key: dict, tries: int = 1):
    keys = {"aws_access_key_id": key["access_key"], "aws_secret_access_key": key["secret_key"]}
    config = Config(retries={"total_max_attempts": tries, "mode": "standard"}, max_pool_connections=100)
    return boto3.client("s3", "us-east-1", endpoint_url=endpoint, config=config, **keys)


with (
    Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4, "--rtt", 150) as c,
    gateway(c) as endpoint,
):
    s3 = connect(endpoint, c.json("s3", "key", "create"))
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"), region="west")
    c.run("mkdir", "/data")
    for prefix in (f"p{n}/q" for n in range(12)):
        lock, is_over = {"Bucket": "data", "Key": f"{prefix}/lock"}, threading.Event()

        def come_and_go() -> None:
            while not is_over.is_set():
                s3.put_object(**lock), s3.delete_object(**lock)

        s3.put_object(**lock), fs.sync()
        neighbour = threading.Thread(target=come_and_go)
        try:
            with contextlib.nullcontext() if CONTROL else fs.transaction:
                with fs.open(f"/data/{prefix}/a", "wb") as a, fs.open(f"/data/{prefix}/b", "wb") as b:
                    a.write(b"1"), b.write(b"2"), neighbour.start(), time.sleep(0.3)
        except FileNotFoundError as error:
            promise(False, error)
        finally:
            is_over.set(), neighbour.join()
