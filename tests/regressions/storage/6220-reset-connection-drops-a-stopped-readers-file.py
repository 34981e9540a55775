"""Owed (M7, H8): a reader keeps its open file while it is stopped, and a fault at one metadata node does not change that.

Instead, if it was stopped just after the open, only its connection to the node that answered the lookup stands for its life.
When that one is reset, the file is purged. With CONTROL=1 no connection is reset.
"""

import contextlib
import ctypes
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

from rig import Cluster, given, promise, within

# Each reader's lookup goes to one of the three nodes.
READERS, RETENTION_SECONDS, PIDFD_GETFD = 12, 2, 438
READER = """import fsspec, os, signal, sys, time
fs = fsspec.filesystem("tidewater", cluster=sys.argv[1])
fs.open(sys.argv[2]).close(), time.sleep(1)
file = fs.open(sys.argv[2])
os.kill(os.getpid(), signal.SIGSTOP)
print(len(file.read()))"""


def end_connections(pid: int, port: int) -> None:
    """Ends those of a stopped child, as a firewall or a proxy in front of that port might."""
    process = os.pidfd_open(pid)
    for fd in Path(f"/proc/{pid}/fd").iterdir():
        if str(fd.readlink()).startswith("socket:"):
            copy = ctypes.CDLL(None).syscall(PIDFD_GETFD, process, int(fd.name), 0)
            given(copy >= 0, "a child's socket cannot be copied")
            with socket.socket(fileno=copy) as it, contextlib.suppress(OSError):
                if (it.family, it.type) == (socket.AF_INET, socket.SOCK_STREAM) and it.getpeername()[1] == port:
                    it.shutdown(socket.SHUT_RDWR)


with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 2, "--retention", f"{RETENTION_SECONDS}s") as c:
    data, readers = os.urandom(5_000_000), []
    c.run("put", "-", "/unread", data=os.urandom(70_000_000))
    used = lambda: c.json("df")[0]["used_bytes"]
    given(within(30, lambda: used() > 210_000_000), "the files take no room")
    for n in range(READERS):
        c.run("put", "-", f"/{n}", data=data)
        command = [sys.executable, "-c", READER, c.dir / "cluster.toml", f"/{n}"]
        readers.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
    for reader in readers:
        given(os.WIFSTOPPED(os.waitpid(reader.pid, os.WUNTRACED)[1]), "a reader has failed at its open")
    time.sleep(1)
    for reader in readers if os.environ.get("CONTROL") != "1" else []:
        end_connections(reader.pid, int(c.nodes(role="meta")[0]["address"].rpartition(":")[2]))
    c.run("rm", *(f"/{n}" for n in range(READERS))), c.run("rm", "/unread")
    within(80, lambda: used() < 200_000_000)
    time.sleep(5 * RETENTION_SECONDS)
    for reader in readers:
        reader.send_signal(signal.SIGCONT)
    lost = [n for n, reader in enumerate(readers) if reader.communicate()[0] != b"%d\n" % len(data)]
    promise(not lost, f"these open files were purged: {lost}")
