"""Owed (Q2; s3.md: a copy that its source's writers overtake has them wait): load alone gets no write refused.

Instead, copies of one busy source to different keys each need the source's pause for themselves. From afar about two a second get
through, and the rest end in 503 though the cluster is idle.

With CONTROL=1 the source rests.
"""

import contextlib
import os
import subprocess
import threading
import time

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError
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
    gateway(c) as east,
    gateway(c, "west") as west,
):
    key, is_over, failures = c.json("s3", "key", "create"), threading.Event(), []
    near, far = connect(east, key), connect(west, key)
    c.run("mkdir", "/data"), c.run("put", "-", "/data/latest"), c.run("sync", region="west")

    def publish() -> None:
        while not is_over.wait(0.05) and not CONTROL:
            near.put_object(Bucket="data", Key="latest", Body=str(time.time()).encode())

    def copy(worker: int) -> None:
        try:
            far.copy_object(Bucket="data", Key=f"input-{worker}", CopySource="data/latest")
        except ClientError as error:
            failures.append(error.response["Error"]["Code"])

    (job := threading.Thread(target=publish)).start()
    workers = [threading.Thread(target=copy, args=[n]) for n in range(90)]
    [it.start() for it in workers], [it.join() for it in workers], is_over.set(), job.join()
    promise(not failures, f"{len(failures)} of {len(workers)} copies end in {set(failures)}")
