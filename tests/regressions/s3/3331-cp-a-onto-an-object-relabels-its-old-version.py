"""Owed (G7, G9, H1): metadata belongs to the bytes that it was put with, and `restore` undoes an overwrite.

Instead, `cp -a` of a compressed object onto a plain one, on a mount, sets the source's metadata on the version that it replaces.
After `restore`, a get gives the plain bytes with `Content-Encoding: gzip`, and their own metadata is gone for good.

With CONTROL=1 it is a plain `cp`.
"""

import contextlib
import gzip
import os
import subprocess

from rig import BINARY, Cluster, given, promise
from s3_rig import connect

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)


@contextlib.contextmanager
def gateway(c, region="east"):
    """The endpoint of a new gateway."""
    command = [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"]
    serving = subprocess.Popen(command, env=c.env(region), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    try:
        endpoint = serving.stdout.readline().strip()
        given(endpoint.startswith("http://127.0.0.1:"), "the gateway did not start")
        yield endpoint
    finally:
        serving.kill()


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c, gateway(c) as endpoint:
    s3, point = connect(endpoint, c.json("s3", "key", "create")), c.mount()
    c.run("mkdir", "/data")

    def get(key: str) -> tuple:
        got = s3.get_object(Bucket="data", Key=key)
        return got["Body"].read(), got.get("ContentEncoding"), got["ContentType"], got["Metadata"]

    packed = {"Body": gzip.compress(b"new"), "ContentEncoding": "gzip", "ContentType": "text/html"}
    s3.put_object(Bucket="data", Key="new", Metadata={"run": "2"}, **packed)
    s3.put_object(Bucket="data", Key="old", Body=b"1,2,3", ContentType="text/csv", Metadata={"run": "1"})
    before = get("old")
    subprocess.run(["cp", *([] if CONTROL else ["-a"]), point / "data/new", point / "data/old"], check=True)
    given(get("old")[0] == packed["Body"], "the copy is not there")
    c.run("restore", "/data/old")
    promise((after := get("old")) == before, f"the object was {before}, and is restored as {after}")
