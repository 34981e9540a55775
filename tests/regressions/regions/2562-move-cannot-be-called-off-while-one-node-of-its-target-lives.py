"""A move of the primary whose target loses its majority cannot be called off, and the healthy primary takes no writes.

Owed: F2, a move that is interrupted "can be run again, or called off". West, with one node down, loses a second just as the
nodes are fenced. No node has accepted the move, so this is not K54. But `move-primary east` asks for a majority in every region
in which a fenced node answers, and west's last node does. East stays fenced, and nothing can be written anywhere.

With CONTROL=1 west's last node dies too, and the same command succeeds.
"""

import contextlib
import os
import signal
import socket
import subprocess
import threading
import time

from rig import BINARY, Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
DELAY = 0.6


def aside(work, *args):
    def quietly():
        with contextlib.suppress(OSError):
            work(*args)

    threading.Thread(target=quietly, daemon=True).start()


def pump(source, sink, delay):
    """Each call after the handshake is held, and once the other nodes are fenced the command is killed. If it ran on, it would call itself off."""
    chunks = 0
    while data := source.recv(65536):
        if delay and (chunks := chunks + 1) > 3:
            time.sleep(delay)
            if b"has begun and has not ended" in c.attempt("status").stdout:
                move.kill()
                return
        sink.sendall(data)


def slow_way_to(address):
    """The operator is far from this node, so each step of the command takes long enough to be hit."""
    listener = socket.create_server(("127.0.0.1", 0))

    def serve():
        with listener:
            while True:
                near, far = listener.accept()[0], socket.create_connection(tuple(address.split(":")))
                aside(pump, near, far, DELAY)
                aside(pump, far, near, 0)

    aside(serve)
    return "%s:%d" % listener.getsockname()


with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 2) as c:
    c.run("put", "-", "/f", data=b"saved")
    c.kill("west-meta-3")
    second = c.nodes(name="west-meta-2")[0]
    (c.root / "afar.toml").write_text(
        (c.dir / "cluster.toml").read_text()
        + f'\n[routes]\n"{second["address"]}" = "{slow_way_to(second["address"])}"\n'
    )
    move = subprocess.Popen(
        [BINARY, "admin", "move-primary", "west", "--cluster", c.root / "afar.toml", "--timeout", "60s"], env=c.env()
    )
    given(move.wait() != 0, "the move was over before the node died")
    os.kill(second["pid"], signal.SIGKILL)
    given(b"has begun and has not ended" in c.run("status"), "the move never fenced the nodes")

    call_off = lambda: c.attempt("admin", "move-primary", "east", "--timeout", "12s")
    if CONTROL:
        c.kill("west-meta-1")
    first = call_off()
    read, write = c.attempt("cat", "/f", "--timeout", "3s"), c.attempt("mkdir", "/d", "--timeout", "3s")
    print(
        f"calling off exits with {first.returncode}; then in east cat exits with {read.returncode}, and mkdir with {write.returncode}"
    )
    if first.returncode:
        if not CONTROL:
            c.kill("west-meta-1")
        given(call_off().returncode == 0, "the primary had accepted the move")
    promise(
        first.returncode == 0,
        f"the move could be called off only after west's last node was killed too: {first.stderr.decode().strip()}",
    )
    c.run("mkdir", "/later")
