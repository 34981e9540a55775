"""Owed (G6; s3.md: "If root revokes a key whose file is not there, that fails, but no file of that name can become a key afterwards").

Instead, a user who has moved the key's file away and made a directory in its place has root's `revoke` fail with "is a directory",
and moves the file back whenever she wants the key.

With CONTROL=1 she makes no directory.
"""

import contextlib
import os
import subprocess

import boto3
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


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("s3", "key", "create"), c.run("issue", c.dir, "user:1001:1001", c.root / "alice")
    alice = "--cluster", c.root / "alice"
    key = c.json(*alice, "s3", "key", "create")
    path = f"/.s3/keys/{key['access_key']}"
    with gateway(c, key) as s3:
        s3.list_buckets()
        c.run(*alice, "mv", path, "/aside")
        if not CONTROL:
            c.attempt(*alice, "mkdir", path)
        said = c.attempt("s3", "key", "revoke", key["access_key"]).stderr.decode().strip()
        c.attempt(*alice, "rmdir", path), c.attempt(*alice, "mv", "/aside", path)
        with contextlib.suppress(ClientError):
            s3.list_buckets()
            promise(False, f"the key is served after root's revoke, which said: {said}")
