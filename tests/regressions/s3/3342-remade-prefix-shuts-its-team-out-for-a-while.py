"""Owed (E3, G9, X2): a save that makes a pruned prefix again shuts out none of its users.

Instead, it makes the directory with mode 700, and gives it its group and mode in a second write. In between, the prefix's owner gets
403 for a put there. If the writer is killed in between, that lasts for good.

With CONTROL=1 the writer is not killed, and the put comes after its save.
"""

import os
import subprocess
import sys
import time

import fsspec
from botocore.exceptions import ClientError
from rig import Cluster, given, promise
from s3_rig import connect, gateway

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)


WRITER = """
import fsspec, sys
with fsspec.filesystem("tidewater", cluster=sys.argv[1], region="west").open("/data/queue/2", "wb") as file:
    file.write(b"the team's"), print(flush=True), input()
"""
with (
    Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4, "--rtt", 150) as c,
    gateway(c, "east", "--umask", "007") as endpoint,
):
    s3 = connect(endpoint, c.json("s3", "key", "create", "--user", "1001:2000"))
    c.run("issue", c.dir, "user:1002:100:2000", c.root / "bob")
    c.run("mkdir", "/data"), c.run("chown", "1001:2000", "/data"), c.run("chmod", "775", "/data")
    s3.put_object(Bucket="data", Key="queue/1"), c.run("sync", region="west")
    near = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"))
    with subprocess.Popen([sys.executable, "-c", WRITER, c.root / "bob"], stdin=-1, stdout=-1) as writer:
        given(writer.stdout.readline(), "the writer did not open its file")
        s3.delete_object(Bucket="data", Key="queue/1")
        given(not near.exists("/data/queue"), "the prefix was not pruned")
        writer.stdin.write(b"\n"), writer.stdin.flush()
        while writer.poll() is None and (CONTROL or not near.exists("/data/queue")):
            time.sleep(0.002)
        writer.kill()
    try:
        s3.put_object(Bucket="data", Key="queue/3", Body=b"next")
    except ClientError as error:
        left = near.info("/data/queue")
        promise(False, f"the prefix is left with mode {left['mode']:o} and {left['uid']}:{left['gid']}: {error}")
