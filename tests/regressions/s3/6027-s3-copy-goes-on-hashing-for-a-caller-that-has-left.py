"""Owed (Q2, X8, P6c): a gateway's work for a request ends with its caller, and one user's requests do not keep it busy for good.

Instead a copy that asks for a checksum reads its whole source, though its caller has timed out and hung up, and can save nothing.
For a large object each of an SDK's retries so takes a core and a transfer's room for minutes or hours. CONTROL=1 asks for no checksum.
"""

import contextlib
import os
import subprocess
import time
from pathlib import Path

import boto3
from botocore.config import Config
from botocore.exceptions import ReadTimeoutError
from rig import BINARY, Cluster, promise

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2) as c:
    c.run("mkdir", "/data")
    with open(c.mount() / "data/large", "wb") as file:
        file.write(b"1")
        file.truncate(200 << 30)
    key = c.json("s3", "key", "create")
    gateway = subprocess.Popen(
        [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"], env=c.env(), stdout=subprocess.PIPE, text=True
    )
    try:
        s3 = boto3.client(
            "s3",
            "us-east-1",
            endpoint_url=gateway.stdout.readline().strip(),
            aws_access_key_id=key["access_key"],
            aws_secret_access_key=key["secret_key"],
            config=Config(retries={"total_max_attempts": 1}, read_timeout=3),
        )
        wanted = {} if os.environ.get("CONTROL") == "1" else {"ChecksumAlgorithm": "CRC32"}
        with contextlib.suppress(ReadTimeoutError):
            s3.copy_object(Bucket="data", Key="copy", CopySource="data/large", **wanted)
        ticks = lambda: sum(map(int, Path(f"/proc/{gateway.pid}/stat").read_text().split()[13:15]))
        time.sleep(10)
        before = ticks()
        time.sleep(10)
        busy = (ticks() - before) / os.sysconf("SC_CLK_TCK")
    finally:
        gateway.kill()
    promise(busy < 0.5, f"from 10 to 20 s after its only caller has left, the gateway computes for {busy} s")
    print("held")
