"""Owed (H7, G9, G7): a restore can be run again, and brings an object back with its metadata.

Instead, a second `restore --at` of the same time gives the compressed bytes with no `Content-Encoding` and no metadata.

With CONTROL=1 it is run once.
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

    def get() -> tuple:
        got = s3.get_object(Bucket="data", Key="page")
        return got["Body"].read(), got.get("ContentEncoding"), got["Metadata"]

    s3.put_object(Bucket="data", Key="page", Body=gzip.compress(b"text"), ContentEncoding="gzip", Metadata={"run": "1"})
    before, then = get(), c.json("history", "/data/page")[0]["time"]
    with open(point / "data/page", "ab") as file:
        file.write(b"by mistake")
    for _ in range(1 if CONTROL else 2):
        c.run("restore", "--at", then, "/data/page")
    given((after := get())[0] == before[0], "the bytes are not back")
    promise(after == before, f"the object had {before[1:]}, and is restored with {after[1:]}")
