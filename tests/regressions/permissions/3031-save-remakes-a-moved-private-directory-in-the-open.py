"""Owed (X2, E3; bug 2550: only a directory that was "only implied" is made again): a file that is written into a private directory
is never saved where strangers can read it.

Instead, if that directory is renamed before the close, the save takes an older, pruned prefix of the same path for it. It makes that
again with mode 755, and saves there.

With CONTROL=1 the path has had no earlier prefix.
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
    gateway(c, c.json("s3", "key", "create")) as s3,
):
    c.run("issue", c.dir, "user:1003:1003", c.root / "eve")
    fs, eve = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml")), ("--cluster", c.root / "eve")
    s3.create_bucket(Bucket="data")
    if not CONTROL:
        s3.put_object(Bucket="data", Key="out/probe", Body=b"x"), s3.delete_object(Bucket="data", Key="out/probe")
    fs.mkdir("/data/out", mode=0o700)
    given(c.attempt(*eve, "ls", "/data/out").returncode == 1, "the stranger could list it before")
    with contextlib.suppress(FileNotFoundError), fs.open("/data/out/wages", "wb") as file:
        file.write(b"secret")
        c.run("mv", "/data/out", "/data/out.old")
    read = c.attempt(*eve, "cat", "/data/out/wages").stdout
    promise(not read, f"a stranger reads {read}, which was written into a directory of mode 700")
