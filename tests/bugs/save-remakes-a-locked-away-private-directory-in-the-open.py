"""Owed (X2, E3, Y11): a file that was begun in a private directory is not saved in an open one that its writer never saw.

Instead, if that directory is moved to where its writer cannot reach it, and a prefix had been pruned at its path just before, the
close makes that prefix again, with mode 755. A stranger reads the file.

With CONTROL=1 the directory is moved to where its writer can reach it.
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
    s3 = connect(endpoint, c.json("s3", "key", "create", "--user", "1001:2000"))
    c.run("issue", c.dir, "user:1001:2000", c.root / "alice"), c.run("issue", c.dir, "user:1003:100", c.root / "eve")
    c.run("mkdir", "-m", "777", "/data"), c.run("mkdir", "-m", "755" if CONTROL else "700", "/archive")
    s3.put_object(Bucket="data", Key="run/old"), s3.delete_object(Bucket="data", Key="run/old")
    fs = fsspec.filesystem("tidewater", cluster=str(c.root / "alice"))
    fs.mkdir("/data/run", mode=0o700)
    with contextlib.suppress(FileNotFoundError, PermissionError), fs.open("/data/run/result", "wb") as file:
        file.write(b"private")
        c.run("mv", "/data/run", "/archive/run")
    read = c.attempt("--cluster", c.root / "eve", "cat", "/data/run/result").stdout
    promise(not read, f"a stranger reads {read}")
