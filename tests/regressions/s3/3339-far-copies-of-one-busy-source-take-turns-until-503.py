"""Owed (Q2; s3.md: a copy that its source's writers overtake has them wait): load alone gets no write refused.

Instead, copies of one busy source to different keys each need the source's pause for themselves. From afar about two a second get
through, and the rest end in 503 though the cluster is idle.

With CONTROL=1 the source rests.
"""

import os
import threading
import time

from botocore.exceptions import ClientError
from rig import Cluster, promise
from s3_rig import connect, gateway

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)


with (
    Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4, "--rtt", 150) as c,
    gateway(c) as east,
    gateway(c, "west") as west,
):
    key, is_over, failures = c.json("s3", "key", "create"), threading.Event(), []
    near, far = connect(east, key), connect(west, key)
    c.run("mkdir", "/data"), c.run("put", "-", "/data/latest"), c.run("sync", region="west")

    def publish() -> None:
        while not is_over.wait(0.05) and not CONTROL:
            near.put_object(Bucket="data", Key="latest", Body=str(time.time()).encode())

    def copy(worker: int) -> None:
        try:
            far.copy_object(Bucket="data", Key=f"input-{worker}", CopySource="data/latest")
        except ClientError as error:
            failures.append(error.response["Error"]["Code"])

    (job := threading.Thread(target=publish)).start()
    workers = [threading.Thread(target=copy, args=[n]) for n in range(90)]
    [it.start() for it in workers], [it.join() for it in workers], is_over.set(), job.join()
    promise(not failures, f"{len(failures)} of {len(workers)} copies end in {set(failures)}")
