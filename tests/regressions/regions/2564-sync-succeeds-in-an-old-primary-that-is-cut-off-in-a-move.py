"""If the old primary is cut off at the end of a move, `sync` there goes on succeeding, and the region shows an old tree.

Owed: S1, after `sync` "the region shows every write that had been confirmed anywhere before it began", and P6. East has accepted
the move, and is cut off before it hears that west has too. The command succeeds, and west confirms writes. East's voters are fenced,
but the fence does not stop them from confirming each other's reads, so for as long as the cut lasts they say that they have all writes.

With CONTROL=1 the cut comes after east has heard of the move, and `sync` there says "retry".
"""

import contextlib
import os
import socket
import threading

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
is_cut, cutting = threading.Event(), threading.Lock()


def aside(work, *args):
    def quietly():
        with contextlib.suppress(OSError):
            work(*args)

    threading.Thread(target=quietly, daemon=True).start()


def cut():
    with cutting:
        if not is_cut.is_set():
            c.dev("cut", "east")
            is_cut.set()


def way_to(node):
    """The operator is in west, so the cut takes the command's ways to east too."""
    listener = socket.create_server(("127.0.0.1", 0))

    def pump(source, sink, is_call):
        chunks = 0
        while data := source.recv(65536):
            chunks += 1
            # After the handshake, the first long call is the proposal, which has the next map in it.
            if is_call and node["region"] == "west" and chunks > 3 and len(data) > 300 and not CONTROL:
                cut()
            if node["region"] == "west" or not is_cut.is_set():
                sink.sendall(data)

    def serve():
        while True:
            near, far = listener.accept()[0], socket.create_connection(tuple(node["address"].split(":")))
            aside(pump, near, far, True)
            aside(pump, far, near, False)

    aside(serve)
    return '"%s" = "%s:%d"\n' % (node["address"], *listener.getsockname())


with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 2) as c:
    c.run("put", "-", "/f", data=b"old")
    (c.root / "west.toml").write_text(
        (c.dir / "cluster.toml").read_text() + "\n[routes]\n" + "".join(map(way_to, c.nodes(role="meta")))
    )
    c.run("admin", "move-primary", "west", "--cluster", c.root / "west.toml", region="west")
    if CONTROL:
        c.run("mkdir", "/heard", region="east")
        cut()
    given(is_cut.is_set(), "the cut was not made")

    # A move restarts the west's nodes, and a primary of two regions that has restarted in a cut waits for this.
    c.run("admin", "go-alone", region="west")
    c.run("put", "--replace", "-", "/f", data=b"new", region="west")
    for options in ([], ["--contents"]):
        synced = c.attempt("sync", *options, "--timeout", "5s", region="east").returncode
        read = c.attempt("cat", "/f", "--timeout", "5s", region="east").stdout
        print(f"in east, {' '.join(['sync', *options])} exits with {synced}, and the file then has {read}")
        promise(
            synced != 0 or read != b"old", "after a sync, east shows the version before a write that west had confirmed"
        )
