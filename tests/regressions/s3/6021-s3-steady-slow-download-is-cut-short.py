"""Owed (Q2, G3; s3.md): a get is cut short only "if it cannot go on", and only a caller that "takes nothing for a minute is cut off".

Instead a caller that takes bytes ten times a second, but under 4 MiB a minute, is cut off after some MiB: a job that works on each
line as it reads, or one of many downloads on a slow link. CONTROL=1 reads twelve times as fast.
"""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import BotoCoreError
from rig import Cluster, given, promise
from s3_rig import connect, gateway

STEP_BYTES = 30_000 if os.environ.get("CONTROL") == "1" else 2_500

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c, gateway(c) as endpoint:
    data = os.urandom(40 << 20)
    c.run("mkdir", "/data")
    c.run("put", "-", "/data/lines", data=data)
    s3 = connect(endpoint, c.json("s3", "key", "create"))

    def download(head_start):
        """The head starts differ, since the sockets' buffers decide where in a piece the gateway waits."""
        body, got = s3.get_object(Bucket="data", Key="lines")["Body"], bytearray()
        until = time.monotonic() + 85
        with contextlib.suppress(BotoCoreError):
            got += body.read(head_start)
            while (last := time.monotonic()) < until:
                got += body.read(STEP_BYTES)
                time.sleep(0.1)
                given(time.monotonic() - last < 20, "the machine is too slow")
            while piece := body.read(1 << 20):
                got += piece
        return None if got == data else len(got)

    with ThreadPoolExecutor(8) as pool:
        ends = [it for it in pool.map(download, range(1, 8 << 19, 1 << 19)) if it is not None]
    promise(not ends, f"with no fault and no pause, downloads of {len(data)} bytes ended after {ends}")
    print("held")
