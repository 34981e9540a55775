"""Owed (P4, P6 and P8; s3.md: run gateways "behind any load balancer", and a write in doubt may take effect only "for a short time"): a put that
the client library has retried takes effect once, and pausing a gateway costs only time.

Instead a gateway that was paused saves the request when it wakes, however long ago its caller has hung up and succeeded through another. The program made
two puts of one key, both succeeded, and over a minute later the key goes back to the first.
"""

import contextlib
import os
import signal
import socket
import subprocess
import threading
import time

import boto3
from botocore.config import Config
from rig import BINARY, Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
PAUSE = 75
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


def pass_on(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def balance(listener, ports):
    """The first connection goes to the first gateway, and all others to the second."""
    for n in range(1000):
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", ports[min(n, 1)]))
        for pair in (near, far), (far, near):
            threading.Thread(target=pass_on, args=pair, daemon=True).start()


with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    key = c.json("s3", "key", "create")
    gateways = [
        subprocess.Popen(
            [BINARY, "s3", "serve", "--listen", "127.0.0.1:0"], env=c.env(), stdout=subprocess.PIPE, text=True
        )
        for _ in range(2)
    ]
    try:
        ports, listener = (
            [int(it.stdout.readline().rsplit(":", 1)[1]) for it in gateways],
            socket.create_server(("127.0.0.1", 0)),
        )
        threading.Thread(target=balance, args=(listener, ports), daemon=True).start()
        s3 = boto3.client(
            "s3",
            endpoint_url=f"http://127.0.0.1:{listener.getsockname()[1]}",
            region_name="us-east-1",
            aws_access_key_id=key["access_key"],
            aws_secret_access_key=key["secret_key"],
            config=Config(read_timeout=10),
        )
        c.run("mkdir", "/jobs")
        if not CONTROL:
            gateways[0].send_signal(signal.SIGSTOP)
        s3.put_object(Bucket="jobs", Key="state", Body=b"running")
        s3.put_object(Bucket="jobs", Key="state", Body=b"finished")
        time.sleep(0 if CONTROL else PAUSE)
        given(c.run("cat", "/jobs/state") == b"finished", "the second put is not there")
        gateways[0].send_signal(signal.SIGCONT)
        promise(
            not within(5, lambda: c.run("cat", "/jobs/state") != b"finished"),
            f"{PAUSE} s after the put of b'finished' was confirmed, the key went back to {c.run('cat', '/jobs/state')}",
        )
    finally:
        for it in gateways:
            it.kill()
