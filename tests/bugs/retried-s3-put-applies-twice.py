"""Owed (P4, P8; the brief: retried requests never create duplicates or apply twice).

Instead, if the answer to a put is lost and its key is written before boto3's retry, the retry does not know its own work. A job that a
consumer has taken is queued again, and an update under `If-Match` that has been made gets 412.

With CONTROL=1 the others write once the call has returned.
"""

import contextlib
import os
import select
import socket
import subprocess
import threading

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


def balancer(endpoint: str, losses: list) -> str:
    """A way to `endpoint`. While `losses` has a function, it calls that in place of passing a success on, and hangs up."""
    listener = socket.create_server(("127.0.0.1", 0))

    def pump(near: socket.socket) -> None:
        with contextlib.suppress(OSError), near, socket.create_connection(endpoint[7:].split(":")) as far:
            while True:
                for source in select.select([near, far], [], [])[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    if source is far and losses and data.startswith(b"HTTP/1.1 2"):
                        return losses.pop()()
                    (far if source is near else near).sendall(data)

    def serve() -> None:
        while True:
            threading.Thread(target=pump, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c, gateway(c) as endpoint:
    key, losses, broken = c.json("s3", "key", "create"), [], []
    other, s3 = connect(endpoint, key), connect(balancer(endpoint, losses), key, tries=3)
    c.run("mkdir", "-p", "/data/queue", "/data/taken")
    take = lambda: c.run("mv", "/data/queue/job", "/data/taken/job")
    losses.append((lambda: None) if CONTROL else take)
    s3.put_object(Bucket="data", Key="queue/job", Body=b"run me once", IfNoneMatch="*")
    if CONTROL:
        take()
    broken += ["one put has left a job in the queue and a job that was taken"] if c.run("ls", "/data/queue") else []

    def add_one(client) -> None:
        got = client.get_object(Bucket="data", Key="count")
        client.put_object(Bucket="data", Key="count", Body=b"%d" % (int(got["Body"].read()) + 1), IfMatch=got["ETag"])

    etag = other.put_object(Bucket="data", Key="count", Body=b"0")["ETag"]
    losses.append((lambda: None) if CONTROL else lambda: add_one(other))
    try:
        s3.put_object(Bucket="data", Key="count", Body=b"1", IfMatch=etag)
    except ClientError as error:
        if error.response["ResponseMetadata"]["HTTPStatusCode"] < 500:
            broken.append(f"an update that another has built on ends in {error.response['Error']['Code']}")
    promise(not broken, "; ".join(broken))
