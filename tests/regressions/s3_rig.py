"""Gateways and their clients, for the scripts of S3."""

import contextlib
import os
import select
import socket
import subprocess
import threading
from collections.abc import Iterator

import boto3
from botocore.client import BaseClient
from botocore.config import Config
from rig import BINARY, Cluster, given

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


@contextlib.contextmanager
def gateway(c: Cluster, region: str = "east", *flags: str) -> Iterator[str]:
    """The endpoint of a new gateway."""
    command = [BINARY, "s3", "serve", "--listen", "127.0.0.1:0", *flags]
    serving = subprocess.Popen(command, env=c.env(region), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    try:
        endpoint = serving.stdout.readline().strip()
        given(endpoint.startswith("http://127.0.0.1:"), "the gateway did not start")
        yield endpoint
    finally:
        serving.kill()


def connect(endpoint: str, key: dict, tries: int = 1) -> BaseClient:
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
