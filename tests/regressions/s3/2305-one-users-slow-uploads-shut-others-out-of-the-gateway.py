"""Owed (Q2, X8 with P8; security.md: of "one user's flood of calls, connections ..., each user has a bounded share, and users take turns"):
one user's load fails no call of another.

Instead 64 slow uploads of one user take all the room that the S3 gateway has for transfers. For as long as they last, every other
user's get or put of over 256 KiB waits for a minute and gets 503, while the gateway and the cluster are idle.
"""

import contextlib
import os
import socket
import subprocess
import threading
import time
import urllib.parse

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError
from rig import BINARY, Cluster, promise

UPLOADS = 8 if os.environ.get("CONTROL") == "1" else 64
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 8) as c, contextlib.ExitStack() as undo:
    gateway = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"],
        env=c.env(),
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    undo.callback(gateway.kill)
    endpoint = gateway.stdout.readline().strip()

    def user(uid, bucket):
        c.run("mkdir", f"/{bucket}")
        c.run("chown", f"{uid}:{uid}", f"/{bucket}")
        key = c.json("s3", "key", "create", "--user", f"{uid}:{uid}")
        return boto3.client(
            "s3",
            endpoint_url=endpoint,
            region_name="us-east-1",
            aws_access_key_id=key["access_key"],
            aws_secret_access_key=key["secret_key"],
            config=Config(signature_version="s3v4", retries={"total_max_attempts": 1}, read_timeout=100),
        )

    busy, quiet, data = user(1001, "busy"), user(1002, "quiet"), os.urandom(1 << 20)
    quiet.put_object(Bucket="quiet", Key="file", Body=data)

    def upload(url):
        with contextlib.suppress(OSError), socket.create_connection((url.hostname, url.port)) as caller:
            caller.sendall(
                f"PUT {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: {64 << 20}\r\n\r\n".encode()
            )
            while True:
                caller.sendall(bytes(20_000))
                time.sleep(1)

    for n in range(UPLOADS):
        url = busy.generate_presigned_url("put_object", Params={"Bucket": "busy", "Key": str(n)})
        threading.Thread(target=upload, args=[urllib.parse.urlsplit(url)], daemon=True).start()
    time.sleep(5)
    began = time.monotonic()
    try:
        promise(quiet.get_object(Bucket="quiet", Key="file")["Body"].read() == data, "the file has other bytes")
    except ClientError as error:
        promise(
            False,
            f"another user's get of 1 MiB gave {error.response['Error']['Code']} after {time.monotonic() - began:.0f} s",
        )
