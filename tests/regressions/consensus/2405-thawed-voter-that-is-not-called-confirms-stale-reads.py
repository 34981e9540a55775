"""Owed (P2, P6, P6a): pauses and cuts change no answer, and a voter that returns with an old disk catches up before it answers.

A voter's machine freezes, and the node runs on a spare machine for a while. Then its address is moved back, and the first machine
thaws. It can call a voter that lags, but that one has lost its route to it. So it is never told that it is old, and denies a saved file.
"""

import contextlib
import os
import re
import signal
import socket
import subprocess
import threading
import time

from rig import BINARY, Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"  # No route is lost.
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


# It shows only if nothing is logged on the shard while the spare catches up.
for attempt in range(1 if CONTROL else 3):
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

        host, port = c.nodes(name=B)[0]["address"].split(":")
        c.kill(B)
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
        c.run("put", "-", "/saved", data=b"saved")
        c.kill(A)
        elsewhere.kill(), elsewhere.wait()

        if not CONTROL:
            nowhere = stack.enter_context(socket.socket())
            nowhere.bind((host, 0))
            config, route = (
                c.dir / "nodes" / f"{C}.toml",
                f'[cluster.routes]\n"{host}:{port}" = "{host}:{nowhere.getsockname()[1]}"\n',
            )
            config.write_text(config.read_text().replace("[cluster.routes]\n", "") + "\n" + route)
        address.move(first[1]), frozen.send_signal(signal.SIGCONT)
        c.start(C), time.sleep(3)
        reads = [c.attempt("cat", "--timeout", "4s", "/saved") for _ in range(3)]
        denied = [it.stderr.decode().strip() for it in reads if it.returncode == 1]
        promise(not denied, f"{len(denied)} of 3 reads say {denied[:1]}")
print("held")
