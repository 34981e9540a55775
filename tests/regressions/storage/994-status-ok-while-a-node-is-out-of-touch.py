#!/usr/bin/env python3
"""Metadata nodes answer the operator, but have lost their routes to each other, as after a wrong firewall rule.

Owed: "`OK` needs nothing". A set in which one node takes no part has none to spare, and while the primary's replica sets
cannot reach each other, transactions hang.
Instead: `status` asked only whether each node answers and each group has a leader, and said OK.
"""
import select, socket

from rig import *

FIRST, SECOND = [f"east-meta-{n}" for n in (1, 2, 3)], [f"east-meta-{n}" for n in (4, 5, 6)]


def wire(cluster):
    """Leads all traffic between metadata nodes through this process. It is refused for the pairs of names in the result."""
    cuts, nodes = set(), cluster.nodes(role="meta")

    def pump(near, pair, target):
        with contextlib.suppress(OSError), near, socket.create_connection(target) as far:
            near.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1), far.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while pair not in cuts:
                for source in select.select([near, far], [], [])[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    (far if source is near else near).sendall(data)

    def route(one, other):
        listener, (host, port) = socket.create_server(("127.0.0.1", 0)), other["address"].split(":")

        def serve():
            while True:
                threading.Thread(target=pump, args=(listener.accept()[0], (one["name"], other["name"]), (host, int(port))), daemon=True).start()

        threading.Thread(target=serve, daemon=True).start()
        return f'"{other["address"]}" = "127.0.0.1:{listener.getsockname()[1]}"\n'

    cluster.dev("down")
    for node in nodes:
        file = cluster.dir / "nodes" / f"{node['name']}.toml"
        routes = "".join(route(node, other) for other in nodes if other is not node)
        file.write_text(file.read_text().partition("[cluster.routes]")[0] + "[cluster.routes]\n" + routes)
    cluster.dev("up")
    return cuts


def between(some, others):
    return {pair for one in some for other in others for pair in ((one, other), (other, one))}


def says(words):
    return any(words in it["what"] for it in c.json("status")["troubles"])


def heal():
    cuts.clear()
    c.run("admin", "wait-healthy", "--timeout", "120s")
    promise(within(60, lambda: c.json("status")["verdict"] == "ok"), "status is not OK once the routes are back")


with Cluster("--regions", 2, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 0, "--shards", 4) as c:
    cuts = wire(c)
    heal()
    for node, others in (FIRST[0], FIRST[1:]), ("west-meta-1", FIRST + SECOND):
        cuts |= between([node], others)
        promise(within(30, lambda: says(f"out of touch with a leader: {node}")), f"{node} reaches no leader, and status says: {c.run('status').decode()}")
        heal()

    cuts |= between(FIRST, SECOND)
    hangs = lambda: c.attempt("mkdir", f"/{time.time_ns()}", "--timeout", "1s") and says("has locked a name")
    promise(within(90, hangs), f"the sets cannot reach each other, and status says: {c.run('status').decode()}")
    heal()
