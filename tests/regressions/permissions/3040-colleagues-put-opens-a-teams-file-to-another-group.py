"""Owed (G9, C5, Y11): a put onto a file keeps its permissions, so it lets in nobody who was shut out.

Instead, if the writer may write the directory but not the file, the new file keeps the old group's bits under the writer's own
primary group. Strangers read it, and its owner and team no longer can. A mere change of S3 metadata does that to the owner's own bytes.

With CONTROL=1 the group may write the files.
"""

import contextlib
import os
import subprocess

import boto3
import fsspec
from botocore.config import Config
from botocore.exceptions import ClientError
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
    gateway(c, c.json("s3", "key", "create", "--user", "1002:100:2000")) as s3,
):
    for name, user in ("bob", "1002:100:2000"), ("eve", "1003:100"):
        c.run("issue", c.dir, f"user:{user}", c.root / name)
    c.run("mkdir", "/team"), c.run("chown", "0:2000", "/team"), c.run("chmod", "775", "/team")
    fs, eve, leaked = fsspec.filesystem("tidewater", cluster=str(c.root / "bob")), ("--cluster", c.root / "eve"), {}
    ways = {
        "put": lambda: c.attempt("--cluster", c.root / "bob", "put", "--replace", "-", "/team/put", data=b"bob's"),
        "python": lambda: fs.pipe_file("/team/python", b"bob's"),
        "s3": lambda: s3.put_object(Bucket="team", Key="s3", Body=b"bob's"),
        "metadata": lambda: s3.copy_object(
            Bucket="team", Key="metadata", CopySource="team/metadata", MetadataDirective="REPLACE"
        ),
    }
    for name, write in ways.items():
        path = f"/team/{name}"
        (
            c.run("put", "-", path, data=b"alice's"),
            c.run("chown", "1001:2000", path),
            c.run("chmod", "660" if CONTROL else "640", path),
        )
        given(c.attempt(*eve, "cat", path).returncode == 1, "the stranger could read it before")
        with contextlib.suppress(PermissionError, ClientError):
            write()
        if read := c.attempt(*eve, "cat", path).stdout:
            leaked[name] = read
    promise(not leaked, f"a stranger now reads {leaked}")
