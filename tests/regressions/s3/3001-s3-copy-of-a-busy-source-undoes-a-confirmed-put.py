"""Owed (G1: a copy is atomic; G3: requests in the primary fit one order): `a` holds a number that rises. Once it has n, a client puts n to the free
key `b`, and gets `b`. Another only copies `a` to `b`. In any one order that get gives at least n.

Instead: a copy that has lost races for two seconds saves what it read earlier with no condition on its source. So it lands after both puts,
and `b` goes back to an older number.

The copying gateway is in the primary, and 10 ms from the nodes. CONTROL=1 lets the writer rest, so that no copy loses for two seconds.
"""

import contextlib
import os
import socket
import subprocess
import threading
import time

import boto3
from botocore.config import Config
from rig import BINARY, Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


def slow_way_to(address):
    listener = socket.create_server(("127.0.0.1", 0))

    def pump(source, sink):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                time.sleep(0.01)
                sink.sendall(data)

    def serve():
        while True:
            near, far = listener.accept()[0], socket.create_connection(address.split(":"))
            for ends in (near, far), (far, near):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


@contextlib.contextmanager
def gateway(cluster_file, key):
    command = [BINARY, "--cluster", cluster_file, "s3", "serve", "--listen", "127.0.0.1:0"]
    serving = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    try:
        yield boto3.client(
            "s3",
            endpoint_url=serving.stdout.readline().strip(),
            region_name="us-east-1",
            aws_access_key_id=key["access_key"],
            aws_secret_access_key=key["secret_key"],
            config=Config(retries={"total_max_attempts": 1}),
        )
    finally:
        serving.kill()


with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    key, near, far = c.json("s3", "key", "create"), c.dir / "cluster.toml", c.dir / "far.toml"
    routes = "".join(f'"{it["address"]}" = "{slow_way_to(it["address"])}"\n' for it in c.nodes(role="meta"))
    far.touch(0o600)
    far.write_text(f"{near.read_text()}\n[routes]\n{routes}")
    with gateway(near, key) as s3, gateway(far, key) as other:
        s3.create_bucket(Bucket="data")
        a, confirmed, copies, wrong, done = {"Bucket": "data", "Key": "a"}, [0], [], [], threading.Event()
        s3.put_object(**a, Body=b"0")

        def count():
            s3.put_object(**a, Body=b"%d" % (confirmed[0] + 1))
            confirmed[0] += 1
            time.sleep(0.5 * CONTROL)

        def copy(b):
            copies.append(other.copy_object(**b, CopySource=a))

        def put(b):
            n = confirmed[0]
            s3.put_object(**b, Body=b"%d" % n)
            time.sleep(0.15)
            if (got := int(s3.get_object(**b)["Body"].read())) < n:
                wrong.append(f"the puts of {n} to a and then to b were confirmed, and a copy of a then gave b {got}")
                done.set()
            s3.delete_object(**b)
            time.sleep(0.1)

        def repeat(work, *arguments):
            while not done.is_set():
                with contextlib.suppress(Exception):
                    work(*arguments)

        targets = [{"Bucket": "data", "Key": f"b{n}"} for n in range(6)]
        for job in [(count,)] + [(work, b) for work in (copy, put) for b in targets]:
            threading.Thread(target=repeat, args=job, daemon=True).start()
        done.wait(25 if CONTROL else 60)
        done.set()
        promise(not wrong, wrong and wrong[0])
        given(copies, "no copy succeeded")
