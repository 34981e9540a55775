"""Owed (P5a): while a replica set of the primary has no majority, another region goes on answering lookups, listings and reads.

One of the primary's two sets is down. A client in the west reads a file as it was a second ago, which succeeds. From then on that
client can read nothing on the other set's shards, until the outage ends. Another client beside it can.

CONTROL=1 names a time before the outage.
"""

import os
import time
from datetime import datetime, timedelta

import fsspec
from rig import Cluster, given, promise, within


def attempt(call, *args, **options):
    try:
        return call(*args, **options)
    except OSError as error:
        return error


with Cluster("--regions", 2, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 0, "--shards", 2, "--rtt", 10) as c:
    reader = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"), region="west", timeout=5)
    other = lambda: c.attempt("cat", path, region="west").stdout
    c.run("mkdir", *(names := [f"/d{n}" for n in range(24)]))
    path = (
        next(it for it in names if int(c.json("stat", it)["id"], 16) % 2) + "/file"
    )  # On the second set, while the root is on the first.
    c.run("put", "-", path, data=b"saved")
    c.run("put", "-", "/file", data=b"saved"), c.run("sync", region="west"), time.sleep(2)
    before = datetime.now()
    time.sleep(2)
    c.kill("east-meta-4", "east-meta-5", "east-meta-6"), time.sleep(5)
    given(reader.cat_file(path) == other() == b"saved", "the west does not read in the outage")

    at = before if os.environ.get("CONTROL") == "1" else datetime.now() - timedelta(seconds=1)
    print("the read of the past:", repr(attempt(reader.cat_file, "/file", at=at)))
    reads = within(20, lambda: attempt(reader.cat_file, path) == b"saved")
    given(other() == b"saved", "the west has stopped reading")
    promise(
        reads,
        f"20 s after one read of the past the client still gets {attempt(reader.cat_file, path)!r}, while another reads",
    )
