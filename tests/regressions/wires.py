"""Links between two nodes of a region, which are silent while they are in `cut`."""

import contextlib
import select
import socket
import threading

from rig import Cluster, given

cut = set()


def stand_in(link: tuple[str, str], address: str) -> str:
    """An address that leads to `address`, and is silent while `link` is cut."""
    listener = socket.create_server(("127.0.0.1", 0))

    def pump(near: socket.socket) -> None:
        with contextlib.suppress(OSError), near, socket.create_connection(address.split(":")) as far:
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                for source in select.select([near, far], [], [])[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    if link not in cut:
                        (far if source is near else near).sendall(data)

    def serve() -> None:
        while True:
            threading.Thread(target=pump, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def wire(c: Cluster, links: list[tuple[str, str]]) -> None:
    """Leads these links, each a pair of names in one region, through this process."""
    addresses = {it["name"]: it["address"] for it in c.nodes()}
    c.dev("down")
    for link in links:
        for caller, called in link, link[::-1]:
            file = c.dir / "nodes" / f"{caller}.toml"
            before, _, after = file.read_text().partition("[cluster.routes]\n")
            route = f'"{addresses[called]}" = "{stand_in(link, addresses[called])}"'
            file.write_text(f"{before}\n[cluster.routes]\n{route}\n{after}")
    c.dev("up")
    given(c.attempt("admin", "wait-healthy").returncode == 0, "the wired cluster is not healthy")
