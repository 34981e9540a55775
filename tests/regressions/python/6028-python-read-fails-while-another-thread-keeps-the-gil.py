"""Owed (Q2, Y2; python.md: "The GIL is released during I/O, so threads work"): on a healthy cluster a thread's read succeeds.

Instead a call stands still whenever it waits for the GIL, while its timeout runs. If another thread keeps the GIL for that long, as
one `pickle.loads` or sort of much data does, the read says that the file's blocks are damaged or out of reach.
CONTROL=1 has that thread let go of the GIL.
"""

import ctypes
import os
import time
from concurrent.futures import ThreadPoolExecutor

import fsspec
from rig import Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2) as c:
    data = os.urandom(200 << 20)
    c.run("put", "-", "/large", data=data)
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"), timeout=10)
    fs.info("/large")
    libc = ctypes.CDLL(None) if os.environ.get("CONTROL") == "1" else ctypes.PyDLL(None)
    with ThreadPoolExecutor(1) as pool:
        for _ in range(3):
            with fs.open("/large") as file:
                reading = pool.submit(file.read)
                time.sleep(0.01)
                libc.sleep(13)
                promise(not reading.exception(), f"on a healthy cluster: {reading.exception()}")
                promise(reading.result() == data, "the file has other bytes")
    print("held")
