"""Owed (P4, E2; s3.md: "The retry of a put or copy by an AWS SDK is not refused for its own object").

Instead, when the answer to a put is lost, boto3's retry gets 403 QuotaExceeded, because its own object now takes the room.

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


with Cluster("--regions", 1, "--meta-nodes", 1, "--shards", 4) as c, gateway(c) as endpoint:
    losses, body = [] if CONTROL else [lambda: None], os.urandom(3_000_000)
    s3 = connect(balancer(endpoint, losses), c.json("s3", "key", "create"), tries=3)
    c.run("mkdir", "/data"), c.run("quota", "set", "/data", "--bytes", "5MB")
    try:
        s3.put_object(Bucket="data", Key="result", Body=body)
    except ClientError as error:
        given(
            not losses and error.response["ResponseMetadata"]["HTTPStatusCode"] < 500, f"it failed otherwise: {error}"
        )
        promise(c.attempt("cat", "/data/result").stdout != body, f"the object is saved, and its put ends in: {error}")
