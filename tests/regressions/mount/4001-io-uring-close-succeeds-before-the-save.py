"""Owed (P1, M2): a file is saved once its close has succeeded, and a killed writer leaves no part of one.

Instead, the close of a direct descriptor of an io_uring returned 0 before the mount heard of it, and its death was saved
like a close. So each way to such a descriptor must be refused, and change nothing, unless its writes are synchronous.
"""

import errno
import os
import signal
import socket
import struct
import threading
from pathlib import Path

from rig import Cluster, given, promise
from ring import Files, Ring, libc

REFUSED = -errno.EOPNOTSUPP
FALLOCATE = 17
UNSAVED_OPENS = {
    "an update": os.O_WRONLY,
    "a database": os.O_RDWR,
    "a truncation": os.O_WRONLY | os.O_TRUNC,
    "a synchronous truncation": os.O_WRONLY | os.O_TRUNC | os.O_SYNC,
    "an append": os.O_WRONLY | os.O_APPEND,
}


def open_directly(path: Path, flags: int) -> int:
    return Files().call(Files.OPENAT, -100, 0, bytes(path), 0o644, flags, slot=1)


def ring_with(descriptor: int) -> Ring:
    ring = Ring()
    given(libc.syscall(427, ring.fd, Files.REGISTER_FILES, struct.pack("i", descriptor), 1) == 0, "no table")
    return ring


def write(ring: Ring, data: bytes) -> int:
    return ring.call(Files.WRITE, 0, 0, data, len(data), flags=Files.FIXED_FILE)


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    mount = c.mount()
    (old := mount / "old").write_text("old")

    # A ring without a table can open only ordinary descriptors.
    plain = Ring()
    descriptor = plain.call(Files.OPENAT, -100, 0, bytes(mount / "plain"), 0o644, os.O_WRONLY | os.O_CREAT)
    promise(descriptor >= 0 and plain.call(Files.WRITE, descriptor, 0, b"new", 3) == 3, "an ordinary ring was refused")
    promise(plain.call(Files.CLOSE, descriptor) == 0 and c.run("cat", "/plain") == b"new", "its close saved nothing")

    # A thread that waits in `accept` has a descriptor reserved, as an ordinary open has.
    threading.Thread(target=socket.create_server(("127.0.0.1", 0)).accept, daemon=True).start()
    for flags in os.O_WRONLY, os.O_RDWR | os.O_EXCL, os.O_WRONLY | os.O_APPEND, os.O_WRONLY | os.O_SYNC:
        promise(open_directly(mount / "new", flags | os.O_CREAT) == REFUSED, f"a create with {flags:o} was not refused")
    for what, flags in UNSAVED_OPENS.items():
        promise(open_directly(old, flags) == REFUSED, f"{what} was not refused")
    promise(open_directly(old, os.O_RDONLY) == 0, "a reader was refused")

    # A registered descriptor works for as long as the ordinary one is open.
    ring = ring_with(descriptor := os.open(mount / "registered", os.O_WRONLY | os.O_CREAT))
    os.waitpid(os.fork() or os._exit(0), 0)
    promise(write(ring, b"1st") == 3, "a write beside an ordinary descriptor was refused")
    os.close(descriptor)
    promise(write(ring, b"2nd") == REFUSED, "a write after the last ordinary close was not refused")
    promise(ring.call(FALLOCATE, 0, 0, 9, flags=Files.FIXED_FILE) == REFUSED, "nor was a fallocate")
    ring.call(Files.CLOSE, slot=1)

    (mount / "synchronous").write_text("old")
    files = Files()
    files.open(mount / "synchronous", os.O_WRONLY | os.O_DSYNC), files.write(b"new")
    c.mounts[mount].send_signal(signal.SIGSTOP)
    files.close()
    c.mounts[mount].kill()

    left = {name: c.run("cat", f"/{name}") for name in c.run("ls", "/").decode().split()}
    promise(left == {"old": b"old", "plain": b"new", "registered": b"1st", "synchronous": b"new"}, f"left: {left}")
