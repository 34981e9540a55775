"""Owed (D2, D6, G7): extended attributes that a program sets are kept, as on a local disk, so an archive of objects comes back whole.

Instead, `tar --xattrs -x` sets them before it writes the bytes, and that save empties `user.s3.digests`. A get of the unpacked object
gives compressed bytes with no `Content-Encoding` and no metadata.

With CONTROL=1 the archive is unpacked on a local disk, and copied in by `cp -a`.
"""

import contextlib
import gzip
import os
import subprocess

import boto3
from botocore.config import Config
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


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c, gateway(c) as endpoint:
    s3, point = connect(endpoint, c.json("s3", "key", "create")), c.mount()
    c.run("mkdir", "/data", "/back"), (c.root / "local").mkdir()
    s3.put_object(Bucket="data", Key="page", Body=gzip.compress(b"text"), ContentEncoding="gzip", Metadata={"run": "1"})
    run = lambda *command: subprocess.run(command, check=True)
    run("tar", "--xattrs", "-cf", c.root / "all.tar", "-C", point / "data", "page")
    run("tar", "--xattrs", "-xf", c.root / "all.tar", "-C", c.root / "local" if CONTROL else point / "back")
    if CONTROL:
        run("cp", "-a", c.root / "local/page", point / "back")
    head = s3.head_object(Bucket="back", Key="page")
    got = head.get("ContentEncoding"), head["Metadata"]
    promise(got == ("gzip", {"run": "1"}), f"the unpacked object has {got}")
