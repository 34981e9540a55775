"""Owed (P6c, Q2, X8 with P8): load alone crashes nothing, and one user's flood fails no call of another. The gateway means to keep all its
transfers within 4 GiB.

Instead a download that lies in one block, as a file of up to `copies_up_to` does, gives its room back before a byte is sent, and its bytes stay in memory
for as long as its caller is slow. Nothing bounds their sum or their time. So a gateway with 6 GiB dies of about 1,500, with all users' requests.
"""

import contextlib
import os
import resource
import socket
import subprocess
import time
import urllib.parse

import boto3
from botocore.config import Config
from rig import BINARY, Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
DOWNLOADS, MEMORY = 2000, 6 << 30
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

with Cluster("--regions", 1, "--storage-nodes", 6, "--shards", 8) as c, contextlib.ExitStack() as undo:
    key = c.json("s3", "key", "create")
    cap = lambda: [
        resource.setrlimit(what, (most, most))
        for what, most in ((resource.RLIMIT_DATA, MEMORY), (resource.RLIMIT_CORE, 0))
    ]
    gateway = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"],
        env=c.env(),
        preexec_fn=cap,
        text=True,
        stdout=subprocess.PIPE,
        stderr=open(c.root / "gateway.log", "w"),
    )
    undo.callback(gateway.kill)
    s3 = boto3.client(
        "s3",
        endpoint_url=gateway.stdout.readline().strip(),
        region_name="us-east-1",
        aws_access_key_id=key["access_key"],
        aws_secret_access_key=key["secret_key"],
        config=Config(signature_version="s3v4"),
    )
    c.run("admin", "set", "--copies-up-to", "4MiB")
    s3.create_bucket(Bucket="data")
    c.run("put", "-", "/data/file", data=os.urandom(4 << 20))
    url = urllib.parse.urlsplit(s3.generate_presigned_url("get_object", Params={"Bucket": "data", "Key": "file"}))
    for begun in range(1, DOWNLOADS + 1):
        # A gateway may make a download wait, or turn it away.
        with contextlib.suppress(OSError):
            caller = undo.enter_context(socket.socket())
            caller.settimeout(30)
            if not CONTROL:
                # With the packets of an Ethernet, the kernel buffers little of a reply.
                caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            caller.connect((url.hostname, url.port))
            caller.sendall(
                f"GET {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\nConnection: close\r\n\r\n".encode()
            )
            while CONTROL and caller.recv(4 << 20):
                pass
        time.sleep(0 if CONTROL else 0.01)
        if gateway.poll() is not None:
            break
    time.sleep(2)
    said = (c.root / "gateway.log").read_text().splitlines()[:1]
    promise(gateway.poll() is None, f"the gateway ended with {gateway.returncode} at slow download {begun}: {said}")
