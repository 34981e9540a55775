"""Copies a log that is emptied again and again, by descriptors that their opener has handed on and closed.

CONTROL=1 never empties the log.
"""

import errno
import itertools
import os
import signal
import socket
import time
from collections.abc import Callable

from rig import Cluster, given, promise

OPENS = 8


def write_lines(log: int) -> None:
    for n in itertools.count():
        os.write(log, b"a line of the log\n"), time.sleep(0.001)
        if n % 10 == 0 and os.environ.get("CONTROL") != "1":
            os.ftruncate(log, 0)


def send_unless_refused(copy: int, log: int) -> bool:
    """A `sendfile` that meets a truncation may give `ESTALE`."""
    try:
        os.sendfile(copy, log, 0, 4096)
    except OSError as error:
        if error.errno != errno.ESTALE:
            raise
        return False
    return True


def zeros_in_copy(fd: int) -> int:
    with open(os.memfd_create("copy"), "rb") as copy:
        send_unless_refused(copy.fileno(), fd)
        return copy.seek(0) or copy.read().count(0)


def fork(work: Callable[[], None]) -> int:
    if not (child := os.fork()):
        try:
            work()
        finally:
            os._exit(1)
    return child


def demand_no_zeros(copy: Callable[[list[int], Callable[[], None]], int]) -> None:
    """`copy` gets descriptors, and a way to wait until their opener has closed its own. It says how many zeros it got."""

    def serve() -> None:
        near.close()
        while fds := socket.recv_fds(far, 1, OPENS)[1]:
            zeros = copy(fds, lambda: (far.send(b"."), far.recv(1)))
            [*map(os.close, fds)], far.send(b"%d" % zeros)

    with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
        path, (near, far) = c.mount() / "log", socket.socketpair()
        log = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        os.write(log, b"start\n"), os.fsync(log)
        children = [fork(serve)]
        far.close()
        children.append(fork(lambda: write_lines(log)))
        try:
            end = time.monotonic() + 20
            while time.monotonic() < end:
                fds = [os.open(path, os.O_RDONLY) for _ in range(OPENS)]
                socket.send_fds(near, [b"."], fds)
                near.recv(1), [*map(os.close, fds)], near.send(b".")
                given(zeros := near.recv(20), "a copy failed")
                promise(zeros == b"0", f"sendfile gave {int(zeros)} zeros of a log that never had one")
        finally:
            for child in children:
                os.kill(child, signal.SIGKILL), os.waitpid(child, 0)
        print("held")
