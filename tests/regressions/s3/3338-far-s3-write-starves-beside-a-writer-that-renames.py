"""Owed (Q2; s3.md: a write that others have kept overtaking for two seconds has them wait, and a copy does so to its source's writers).

Instead, a job in the primary that publishes a file in the advised way, by a temporary name and a rename, is not made to wait. A far
copy of that key, and a far put of it, end in 503.

With CONTROL=1 the job writes to the name itself.
"""

import os
import threading
import time

from botocore.exceptions import ClientError
from rig import Cluster, given, promise, within
from s3_rig import connect, gateway

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)


with (
    Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4, "--rtt", 150) as c,
    gateway(c, "west", "--timeout", "10s") as endpoint,
):
    s3, point, is_over = connect(endpoint, c.json("s3", "key", "create")), c.mount(), threading.Event()
    c.run("mkdir", "/data"), c.run("put", "-", "/data/status"), c.run("sync", region="west")

    def publish() -> None:
        while not is_over.wait(0.02):
            (draft := point / "data" / ("status" if CONTROL else "status.tmp")).write_text(str(time.time()))
            draft.rename(point / "data/status")

    (job := threading.Thread(target=publish)).start()
    broken = []
    try:
        given(within(20, lambda: c.run("cat", "/data/status", region="west")), "the job writes nothing")
        for name, call in (
            ("copy", lambda: s3.copy_object(Bucket="data", Key="frozen", CopySource="data/status")),
            ("put", lambda: s3.put_object(Bucket="data", Key="status", Body=b"stop")),
        ):
            try:
                call()
            except ClientError as error:
                broken.append(f"the {name} ends in {error.response['Error']}")
    finally:
        is_over.set(), job.join()
    promise(not broken, "; ".join(broken))
