"""Owed (G1, Q2): whoever may read an object can copy it, and the source's writer goes on meanwhile.

Instead, a far copy by a user who may not write its source ends in 503 if that never rests.

With CONTROL=1 the source rests.
"""

import contextlib
import os
import subprocess
import threading

from botocore.exceptions import ClientError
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


with (
    Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4, "--rtt", 150) as c,
    gateway(c) as east,
    gateway(c, "west") as west,
):
    c.run("mkdir", "/data"), c.run("mkdir", "-m", "777", "/mine"), c.run("put", "-", "/data/latest", data=b"0")
    writer = connect(east, c.json("s3", "key", "create"))
    reader = connect(west, c.json("s3", "key", "create", "--user", "1001:100"))
    c.run("sync", region="west")
    is_over, confirmed = threading.Event(), [0]

    def publish() -> None:
        while not is_over.wait(0.02) and not CONTROL:
            writer.put_object(Bucket="data", Key="latest", Body=b"%d" % (confirmed[0] + 1))
            confirmed[0] += 1

    (job := threading.Thread(target=publish)).start()
    try:
        for key in "ab":
            least = confirmed[0]
            reader.copy_object(Bucket="mine", Key=key, CopySource="data/latest")
            promise(int(c.run("cat", f"/mine/{key}")) >= least, "the copy is older than its request")
        promise(CONTROL or job.is_alive(), "a put of the source failed")
    except ClientError as error:
        promise(False, f"the copy ends in {error.response['Error']}")
    finally:
        is_over.set(), job.join()
