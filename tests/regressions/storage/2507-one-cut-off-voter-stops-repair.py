"""Owed (O1, P6b): a dead storage node is rebuilt on the others with no command, while a majority of each replica set runs.

One voter of three is cut from the other two, and storage nodes and clients still reach it. Then a storage node dies. The storage nodes
that follow the registry through that voter never hear that they are to take its place, so its blocks are not rebuilt.

CONTROL=1 kills that voter instead.
"""

import contextlib
import os
import select
import socket
import threading
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
cut = set()


def stand_in(pair, address):
    """An address that leads to `address`, and is silent while one of `pair` is cut."""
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
                    if not pair & cut:
                        (far if source is near else near).sendall(data)

    def serve():
        while True:
            threading.Thread(target=pump, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


with Cluster("--regions", 1, "--storage-nodes", 10, "--shards", 2, "--repair-grace", "2s") as c:
    voters, storage = c.nodes(role="meta"), c.nodes(role="storage")
    c.dev("down")
    for node in voters:
        routes = [
            f'"{it["address"]}" = "{stand_in({node["name"], it["name"]}, it["address"])}"'
            for it in voters
            if it is not node
        ]
        file = c.dir / "nodes" / f"{node['name']}.toml"
        file.write_text("\n".join([file.read_text(), "[cluster.routes]", *routes]))
    c.dev("up")
    for n in range(12):
        c.run("put", "-", f"/file{n}", data=os.urandom(300_000))

    for voter, dead in zip(voters, storage):  # Each storage node has chosen one of the voters.
        c.kill(voter["name"]) if CONTROL else cut.add(voter["name"])
        time.sleep(3)
        c.kill(dead["name"])
        check = lambda: c.attempt("check", "--contents", "--timeout", "3s")
        if not within(35, lambda: check().returncode == 0):
            found, status = check(), " ".join(c.attempt("status").stdout.decode().split())
            c.kill(voter["name"])
            given(within(25, lambda: check().returncode == 0), "nothing is rebuilt even with that voter dead")
            print(status)
            promise(
                False,
                f"with {voter['name']} cut off, {dead['name']} was not rebuilt in 35 s, but only once that voter was killed: {(found.stdout + found.stderr).decode()[-200:]}",
            )
        c.start(voter["name"]) if CONTROL else cut.clear()
        time.sleep(2)
