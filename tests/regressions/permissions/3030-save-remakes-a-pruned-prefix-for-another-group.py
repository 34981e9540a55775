"""Owed (X2, G9, P8): a save opens no directory to users who were shut out of it, and shuts out none of its users.

Instead, the save that makes a pruned prefix again keeps its mode, 770, but gives it the writer's own primary group. A stranger
in that group reads the team's file, and the team can neither read it nor restore the deleted object.

With CONTROL=1 the neighbour is deleted after the save.
"""

import contextlib
import os
import subprocess

import boto3
import fsspec
from botocore.config import Config
from rig import BINARY, Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


@contextlib.contextmanager
def gateway(c, key, *flags):
    """A client of a new gateway. It sends each request once."""
    command = [BINARY, "s3", "serve", "--listen", "127.0.0.1:0", *flags]
    serving = subprocess.Popen(command, env=c.env(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    try:
        endpoint = serving.stdout.readline().strip()
        given(endpoint.startswith("http://127.0.0.1:"), "the gateway did not start")
        yield boto3.client(
            "s3",
            endpoint_url=endpoint,
            region_name="us-east-1",
            aws_access_key_id=key["access_key"],
            aws_secret_access_key=key["secret_key"],
            config=Config(retries={"total_max_attempts": 1}),
        )
    finally:
        serving.kill()


with (
    Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c,
    gateway(c, c.json("s3", "key", "create", "--user", "1001:2000"), "--umask", "007") as s3,
):
    for name, user in ("alice", "1001:2000"), ("bob", "1002:100:2000"), ("eve", "1003:100"):
        c.run("issue", c.dir, f"user:{user}", c.root / name)
    c.run("mkdir", "/data"), c.run("chown", "1001:2000", "/data"), c.run("chmod", "775", "/data")
    old = {"Bucket": "data", "Key": "queue/1"}
    s3.put_object(**old, Body=b"consumed")
    given(
        c.attempt("--cluster", c.root / "eve", "ls", "/data/queue").returncode == 1, "the stranger could list it before"
    )
    with fsspec.filesystem("tidewater", cluster=str(c.root / "bob")).open("/data/queue/2", "wb") as file:
        file.write(b"the team's")
        if not CONTROL:
            s3.delete_object(**old)
    if CONTROL:
        s3.delete_object(**old)
    stranger, member = (c.attempt("--cluster", c.root / who, "cat", "/data/queue/2").stdout for who in ("eve", "alice"))
    promise((stranger, member) == (b"", b"the team's"), f"a stranger reads {stranger}, and the prefix's owner {member}")
