"""Owed (Q2; s3.md: a write that others keep overtaking for two seconds has them wait): load alone gets no write refused.

Instead, one client in the primary puts and deletes another key of the prefix. Each delete prunes the directories before the far
gateway can save in them, so a put of a key that nobody else writes ends in 503.

With CONTROL=1 the directories are made by `mkdir`.
"""

import os
import subprocess
import threading

import boto3
from botocore.config import Config
from rig import BINARY, Cluster, given, promise

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4, "--rtt", 150) as c:
    key, gateways, is_over = c.json("s3", "key", "create"), [], threading.Event()
    c.run("mkdir", "-p", "/data/p/q" if os.environ.get("CONTROL") == "1" else "/data"), c.run("sync", region="west")

    def connect(region: str):
        command = [BINARY, "s3", "serve", "--timeout", "10s", "--listen", "127.0.0.1:0"]
        gateways.append(subprocess.Popen(command, env=c.env(region), stdout=subprocess.PIPE, text=True))
        given(endpoint := gateways[-1].stdout.readline().strip(), "the gateway did not come up")
        keys = {"aws_access_key_id": key["access_key"], "aws_secret_access_key": key["secret_key"]}
        return boto3.client(
            "s3", "us-east-1", endpoint_url=endpoint, config=Config(retries={"total_max_attempts": 1}), **keys
        )

    def come_and_go() -> None:
        while not is_over.is_set():
            near.put_object(Bucket="data", Key="p/q/lock", Body=b"1"), near.delete_object(Bucket="data", Key="p/q/lock")

    try:
        near, far = connect("east"), connect("west")
        (neighbour := threading.Thread(target=come_and_go)).start()
        try:
            for _ in range(2):
                (
                    far.put_object(Bucket="data", Key="p/q/own", Body=b"2"),
                    near.delete_object(Bucket="data", Key="p/q/own"),
                )
        except far.exceptions.ClientError as error:
            promise(False, error)
        finally:
            is_over.set(), neighbour.join()
    finally:
        for gateway in gateways:
            gateway.kill()
