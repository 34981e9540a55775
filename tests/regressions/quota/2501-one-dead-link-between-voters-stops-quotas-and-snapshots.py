"""Owed (P6b): with a majority of each replica set running, every region reads and writes with no operator.

Two voters of three lose the link between them. Both reach the third, and all clients reach all three. Files are saved and moved as before.
But for as long as the link is down, writes below a quota are refused on the shards that one of the two leads, and no snapshot can be made.

CONTROL=1 kills one of the two instead.
"""

import contextlib
import os
import select
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, given, promise, within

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


with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 6) as c, ThreadPoolExecutor(32) as pool:
    nodes = c.nodes(role="meta")
    c.run("mkdir", "/plain", "/limited"), c.run("quota", "set", "/limited", "--files", "100000")
    c.run("mkdir", *(f"/{top}/{n}" for top in ("plain", "limited") for n in range(24)))
    on_each_shard = lambda top: list(
        {int(c.json("stat", f"/{top}/{n}")["id"], 16) % 6: f"/{top}/{n}" for n in range(24)}.values()
    )
    plain, limited = on_each_shard("plain"), on_each_shard("limited")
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

    puts = lambda dirs: list(
        pool.map(
            lambda it: c.attempt("put", "--replace", "--timeout", "8s", "-", f"{it}/file", data=b"x").returncode, dirs
        )
    )
    given(not any(puts(plain + limited)), "the writes fail with no fault")
    failures = []
    for pair in (("east-meta-1", "east-meta-2"), ("east-meta-1", "east-meta-3")):
        c.kill(pair[1]) if os.environ.get("CONTROL") == "1" else cut.update(pair)
        time.sleep(4)
        given(not any(puts(plain)), "even plain writes fail")
        snapshot = pool.submit(c.attempt, "snapshot", "create", "--timeout", "8s", "/plain", pair[1])
        codes = puts(limited)
        if any(codes) or snapshot.result().returncode:
            failures.append(
                f"without the link of {pair}, puts below a quota exit with {codes}, and `snapshot create` with {snapshot.result().returncode}"
            )
            print(" ".join(c.attempt("status").stdout.decode().split())[:300])
        c.start(pair[1]) if os.environ.get("CONTROL") == "1" else cut.clear()
        time.sleep(4)
    promise(not failures, "; ".join(failures))
