"""Owed (W4, M7, P6): a quota purges nothing that is open, a reader keeps the version that it opened, and a cut changes no answer.

Instead, when two voters have lost only the link between them for 9 s, each takes the other to have no readers. All clients still reach
both. A purge then erases files that are open, and they can never be read again.

CONTROL=1 kills one of the two instead.
"""

import contextlib
import os
import select
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import fsspec
from rig import Cluster, given, promise, within

DATA, CLIENTS, PAIR = os.urandom(300_000), 10, ("east-meta-1", "east-meta-2")  # Each client picks its node at random.
cut = set()


def stand_in(pair, address):
    """An address that leads to `address`, and is silent while `pair` is cut."""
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
                    if pair != cut:
                        (far if source is near else near).sendall(data)

    def serve():
        while True:
            threading.Thread(target=pump, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def read(file):
    try:
        return None if file.read() == DATA else "wrong bytes"
    except OSError as error:
        return error


with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 6) as c, ThreadPoolExecutor(64) as pool:
    nodes = c.nodes(role="meta")
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", "1GB")
    c.run("mkdir", *(dirs := [f"/q/{n}" for n in range(30)]))
    dirs = {int(c.json("stat", it)["id"], 16) % 6: it for it in dirs}.values()
    c.dev("down")
    for node in nodes:
        routes = [
            f'"{it["address"]}" = "{stand_in({node["name"], it["name"]}, it["address"])}"'
            for it in nodes
            if it is not node
        ]
        file = c.dir / "nodes" / f"{node['name']}.toml"
        file.write_text("\n".join([file.read_text(), "[cluster.routes]", *routes]))
    c.dev("up")
    leaders = lambda: [it["leader"] for it in c.json("status")["shards"]]
    given(within(20, lambda: len(set(leaders()) - {None}) == 3), "the voters do not all lead")
    time.sleep(3)

    files = {}
    for client in range(CLIENTS):
        fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"), timeout=8, skip_instance_cache=True)
        for path in (f"{it}/file{client}" for it in dirs):
            c.run("put", "-", path, data=DATA)
            files[path] = fs.open(path)
    time.sleep(3)
    c.kill(PAIR[1]) if os.environ.get("CONTROL") == "1" else cut.update(PAIR)
    time.sleep(2)
    c.run("rm", *files)
    c.attempt("quota", "purge", "/q", "--timeout", "10s")  # It should leave them all, and exit with 75.
    time.sleep(20)  # Purged blocks are erased in the background.
    failed = [it for it in pool.map(read, files.values()) if it]
    promise(not failed, f"{len(failed)} of {len(files)} open files cannot be read: {failed[:1]}")
    print("held")
