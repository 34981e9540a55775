"""Owed (P4, P1): a retried put does not apply twice.

Instead, if a mount has appended to the object meanwhile, boto3's retry saves it again, or gets 412 for it.

With CONTROL=1 the append comes once the call has returned.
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


with Cluster("--regions", 1, "--meta-nodes", 1, "--shards", 4) as c, gateway(c) as endpoint:
    key, losses, broken = c.json("s3", "key", "create"), [], []
    s3 = connect(balancer(endpoint, losses), key, tries=3)
    c.run("mkdir", "/data")
    point = c.mount()

    def put(name: str, body: bytes, meanwhile, **conditions) -> None:
        losses.append((lambda: None) if CONTROL else meanwhile)
        try:
            s3.put_object(Bucket="data", Key=name, Body=body, **conditions)
        except ClientError as error:
            if error.response["ResponseMetadata"]["HTTPStatusCode"] < 500:
                broken.append(f"the put of {name} was saved, and ends in {error.response['Error']['Code']}")
        if CONTROL:
            meanwhile()

    def append(name: str) -> None:
        with open(point / "data" / name, "r+b") as file:
            given(file.read() == b"header\n", "the first try is not there")
        with open(point / "data" / name, "ab") as file:
            file.write(b"row\n")

    put("log", b"header\n", lambda: append("log"))
    broken += [f"a confirmed append is gone: {now}"] if (now := c.run("cat", "/data/log")) != b"header\nrow\n" else []
    put("exclusive", b"header\n", lambda: append("exclusive"), IfNoneMatch="*")
    promise(not broken, "; ".join(broken))
