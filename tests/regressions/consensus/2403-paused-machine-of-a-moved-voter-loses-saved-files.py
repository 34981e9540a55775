"""Owed (P1, P6, P6a): a pause changes no answer, and a voter that returns with an old disk catches up before it votes.

A voter's machine freezes, so the node is started on a spare machine with an empty disk, and its address is moved there. Later
the spare is switched off, the address is moved back, and the first machine thaws. Another voter tells it that its disk is old,
but it votes all the same. A saved file is gone for good, though two voters had synced it and no disk was harmed.
"""

import contextlib
import os
import re
import signal
import socket
import subprocess
import threading

from rig import BINARY, Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"  # The first machine's process is restarted, and not resumed.
A, B, C = "east-meta-1", "east-meta-2", "east-meta-3"


class Address:
    """The node's address, which leads to one machine at a time."""

    def __init__(self, host, port):
        self.listener, self.host, self.port, self.open = socket.create_server((host, port)), host, None, []
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            near = self.listener.accept()[0]
            try:
                far = socket.create_connection((self.host, self.port))
            except OSError:
                near.close()
                continue
            self.open += [near, far]
            for ends in ((near, far), (far, near)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        self.end([source, sink])

    def end(self, sockets):
        for it in sockets:
            with contextlib.suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)

    def move(self, port):
        self.port = port
        self.end(self.open)


with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 2) as c, contextlib.ExitStack() as stack:

    def machine(name, port, *renamed):
        text = re.sub(r"(?m)^http = .*\n", "", (c.dir / "nodes" / f"{B}.toml").read_text())
        text = re.sub(r"(?m)^listen = .*", f'listen = "{host}:{port}"', text)
        for key in renamed:
            text = re.sub(rf'(?m)^({key} = ".*)"', r'\1-spare"', text)
        config = c.dir / "nodes" / f"{name}.conf"
        config.touch(0o600), config.write_text(text)
        return config, port

    def run(config, port):
        address.move(port)
        process = subprocess.Popen([BINARY, "node", config], stderr=subprocess.DEVNULL)
        stack.callback(lambda: (process.kill(), process.wait()))
        return process

    c.run("mkdir", "/d")
    host, port = c.nodes(name=B)[0]["address"].split(":")
    c.power_off(B)
    free = int(c.run("dev", "address", c.dir, "east").decode().rpartition(":")[2])
    first, spare, address = (
        machine("first", free),
        machine("spare", free + 1, "data_dir", "mark_dir"),
        Address(host, int(port)),
    )
    frozen = run(*first)
    c.run("admin", "wait-healthy", "--timeout", "40s")

    frozen.send_signal(signal.SIGSTOP)
    c.power_off(B)  # Kills nothing: the spare machine only has no mark in its memory.
    given(frozen.poll() is None, "the paused process has ended")
    elsewhere = run(*spare)
    c.run("admin", "wait-healthy", "--timeout", "40s")
    c.kill(C)
    c.run("put", "-", "/d/saved", data=b"saved")
    c.kill(A)
    elsewhere.kill(), elsewhere.wait()

    if CONTROL:
        frozen.kill(), frozen.wait(), c.power_off(B), run(*first)
    else:
        address.move(first[1]), frozen.send_signal(signal.SIGCONT)
    c.start(C)
    early = c.attempt("cat", "--timeout", "10s", "/d/saved")
    wrote = sum(
        c.attempt("put", "--timeout", "3s", "-", f"/d/later-{n}", data=b"later").returncode == 0 for n in range(4)
    )
    c.start(A)
    c.attempt("admin", "wait-healthy", "--timeout", "20s")
    late = [c.attempt("cat", "--timeout", "3s", "/d/saved") for _ in range(10)]
    denied = sum(it.returncode == 1 for it in late)
    said = " ".join(c.attempt("status").stdout.decode().split())
    promise(
        early.returncode != 1 and not denied,
        f"{early.stderr.decode().strip()}; {wrote} of 4 later writes were confirmed; with all three running, {denied} of 10 reads deny the file. status: {said}",
    )
    print("held")
