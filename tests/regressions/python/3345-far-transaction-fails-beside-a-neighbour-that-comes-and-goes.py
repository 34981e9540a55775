"""Owed (Q2, E3; s3.md: another client that was writing a file in a pruned prefix makes it again for its save).

Instead, a far Python transaction of two files raises `FileNotFoundError`, and saves nothing, while a client in the primary puts and
deletes another key of the prefix.

With CONTROL=1 the same files are written without a transaction.
"""

import contextlib
import os
import threading
import time

import fsspec
from rig import Cluster, promise
from s3_rig import connect, gateway

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)


with (
    Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4, "--rtt", 150) as c,
    gateway(c) as endpoint,
):
    s3 = connect(endpoint, c.json("s3", "key", "create"))
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"), region="west")
    c.run("mkdir", "/data")
    for prefix in (f"p{n}/q" for n in range(12)):
        lock, is_over = {"Bucket": "data", "Key": f"{prefix}/lock"}, threading.Event()

        def come_and_go() -> None:
            while not is_over.is_set():
                s3.put_object(**lock), s3.delete_object(**lock)

        s3.put_object(**lock), fs.sync()
        neighbour = threading.Thread(target=come_and_go)
        try:
            with contextlib.nullcontext() if CONTROL else fs.transaction:
                with fs.open(f"/data/{prefix}/a", "wb") as a, fs.open(f"/data/{prefix}/b", "wb") as b:
                    a.write(b"1"), b.write(b"2"), neighbour.start(), time.sleep(0.3)
        except FileNotFoundError as error:
            promise(False, error)
        finally:
            is_over.set(), neighbour.join()
