"""Owed (P4, G3, P8): a put that the client library retries takes effect once, and confirmed puts fit one order that respects real time.

Instead, if a gateway's request is held up in the network while the metadata nodes are paused, the gateway answers 500 though the request is still good.
boto3's retry succeeds through another gateway, so does the program's next put, and then the first request lands over that.
"""

import contextlib
import os
import signal
import socket
import subprocess
import threading

import boto3
from rig import BINARY, Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
held, answered, released, statuses = threading.Event(), threading.Event(), threading.Event(), []
aside = lambda work, *args: threading.Thread(target=work, args=args, daemon=True).start()


def pass_on(source, target, delays):
    with contextlib.suppress(OSError):
        source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for n, data in enumerate(iter(lambda: source.recv(1 << 16), b"")):
            if (
                delays and n > 1 and len(data) > 3000
            ):  # After the handshake only the save is that long, by its metadata.
                held.set(), released.wait()
                if CONTROL:  # It is lost, not late.
                    break
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_WR)


def proxy(address, delays=False):
    def serve():
        while True:
            with contextlib.suppress(OSError):
                near, far = listener.accept()[0], socket.create_connection(address().split(":"))
                aside(pass_on, near, far, delays), aside(pass_on, far, near, False)

    listener = socket.create_server(("127.0.0.1", 0))
    aside(serve)
    return f"127.0.0.1:{listener.getsockname()[1]}"


def outage():
    held.wait()
    (
        [os.kill(it["pid"], signal.SIGSTOP) for it in voters],
        answered.wait(50),
        [os.kill(it["pid"], signal.SIGCONT) for it in voters],
    )


with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    key, voters = c.json("s3", "key", "create"), c.nodes(role="meta")
    routes = "".join(f'"{it["address"]}" = "{proxy(lambda it=it: it["address"], True)}"\n' for it in voters)
    (c.root / "routed.toml").write_text((c.dir / "cluster.toml").read_text() + "\n[routes]\n" + routes)
    gateways = [
        subprocess.Popen(
            [BINARY, "s3", "serve", "--listen", "127.0.0.1:0", *flags], env=c.env(), stdout=subprocess.PIPE, text=True
        )
        for flags in (["--cluster", c.root / "routed.toml"], [])
    ]
    try:
        ends = [it.stdout.readline().strip().rpartition("/")[2] for it in gateways]
        s3 = boto3.client(
            "s3",
            endpoint_url=f"http://{proxy(lambda: ends[held.is_set()])}",
            region_name="us-east-1",
            aws_access_key_id=key["access_key"],
            aws_secret_access_key=key["secret_key"],
        )
        s3.meta.events.register("before-send", lambda request, **_: request.headers.update(Connection="close"))
        s3.meta.events.register_first(
            "needs-retry.s3.PutObject",
            lambda response, **_: statuses.append(response and response[0].status_code) or answered.set(),
        )
        c.run("mkdir", "/jobs"), aside(outage)
        s3.put_object(Bucket="jobs", Key="state", Body=b"running", Metadata={"note": "x" * 3000})
        s3.put_object(Bucket="jobs", Key="state", Body=b"finished")
        given(
            held.is_set() and c.run("cat", "/jobs/state") == b"finished",
            "nothing was held up, or the second put is not there",
        )
        released.set()
        promise(
            not within(8, lambda: c.run("cat", "/jobs/state") != b"finished"),
            f"the answers were {statuses}. After the put of b'finished' was confirmed and read, the key went back to {c.run('cat', '/jobs/state')}",
        )
        print("held", statuses)
    finally:
        for it in gateways:
            it.kill()
