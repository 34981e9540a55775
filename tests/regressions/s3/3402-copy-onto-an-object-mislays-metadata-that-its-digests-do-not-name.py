"""Owed (G7; s3.md: "`cp -a` keeps it"): a copy onto an object has its source's metadata, and no other.

Instead, what was set on the source by hand is missing. And if 0.2.0 has put the source, the target's old metadata stays.

With CONTROL=1 the targets are removed first.
"""

import contextlib
import gzip
import json
import os
import shutil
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
    s3, wrong = connect(endpoint, c.json("s3", "key", "create")), []
    c.run("mkdir", "/data")
    data = c.mount() / "data"
    for source in "by-hand", "of-0.2":
        s3.put_object(Bucket="data", Key=source, Body=b"plain", Metadata={"from": "new"})
    os.setxattr(data / "by-hand", "user.s3.cache-control", b"no-store")
    digests = json.loads(os.getxattr(data / "of-0.2", "user.s3.digests"))
    old = {name: digests[name] for name in ("version", "etag", "checksum", "upload")}
    os.setxattr(data / "of-0.2", "user.s3.digests", json.dumps(old, separators=(",", ":")).encode())

    def get(key: str) -> tuple:
        got = s3.get_object(Bucket="data", Key=key)
        return got["Body"].read(), got.get("ContentEncoding"), got.get("CacheControl"), got["Metadata"]

    for source in "by-hand", "of-0.2":
        for copy in shutil.copy2, lambda *paths: subprocess.run(["cp", "-a", *paths], check=True):
            s3.put_object(
                Bucket="data", Key="to", Body=gzip.compress(b"old"), ContentEncoding="gzip", Metadata={"md5": "old"}
            )
            if CONTROL:
                os.remove(data / "to")
            copy(data / source, data / "to")
            if get("to") != get(source):
                wrong.append(f"{source} has {get(source)}, and its copy {get('to')}")
    promise(not wrong, "; ".join(wrong))
