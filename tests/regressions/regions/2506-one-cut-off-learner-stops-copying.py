"""Owed (P10, P6b): every saved file is copied to every other region with no command, while a majority of each replica set runs.

One of the west's three metadata nodes loses its link to the primary, and keeps that to its own region. The west goes on reading and
writing. But the storage nodes that ask that node for their work hear of no new file, so their shards' files are never copied.

CONTROL=1 kills that node instead.
"""

import contextlib
import os
import re
import select
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
cut = set()


def stand_in(name, address):
    """An address that leads to `address`, and is silent while the node `name` is cut."""
    listener = socket.create_server(("127.0.0.1", 0))

    def pump(near):
        with contextlib.suppress(OSError), near, socket.create_connection(address.split(":")) as far:
            (
                near.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1),
                far.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1),
            )
            while True:
                for source in select.select([near, far], [], [])[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    if name not in cut:
                        (far if source is near else near).sendall(data)

    def serve():
        while True:
            threading.Thread(target=pump, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


with Cluster("--regions", 2, "--storage-nodes", 8, "--shards", 32, "--rtt", 10) as c, ThreadPoolExecutor(24) as pool:
    learners, voters = c.nodes(role="meta", region="west"), c.nodes(role="meta", region="east")
    c.dev("down")
    for learner in learners:
        for voter in voters:
            for caller, called in (learner, voter), (voter, learner):
                file = c.dir / "nodes" / f"{caller['name']}.toml"
                reroute = lambda route: f'{route[1]}"{stand_in(learner["name"], route[2])}"'
                file.write_text(
                    re.sub(rf'^("{re.escape(called["address"])}" = )"(.*)"$', reroute, file.read_text(), flags=re.M)
                )
    c.dev("up")
    c.run("mkdir", *(dirs := [f"/d{n}" for n in range(24)]))
    c.run("put", "-", "/first", data=os.urandom(5000)), c.run("sync", "--contents", "/first")

    for name in (it["name"] for it in learners):  # Each storage node has chosen one of them.
        c.kill(name) if CONTROL else cut.add(name)
        time.sleep(3)
        paths = [f"{it}/{name}" for it in dirs]
        list(pool.map(lambda path: c.run("put", "-", path, data=os.urandom(5000)), paths))
        c.run("mkdir", f"/without-{name}", region="west")
        if code := c.attempt("sync", "--contents", "/", "--timeout", "30s").returncode:
            print(" ".join(c.attempt("status").stdout.decode().split())[:400])
            c.kill(*(it["name"] for it in c.nodes(role="storage", region="east")))
            lacking = sum(
                pool.map(lambda path: c.attempt("cat", path, "--timeout", "5s", region="west").returncode != 0, paths)
            )
            given(lacking, f"the sync exited with {code}, but all files had been copied")
            promise(
                False,
                f"with {name} cut from the primary, {lacking} of {len(paths)} small files had not been copied after 30 s",
            )
        c.start(name) if CONTROL else cut.clear()
        time.sleep(3)
