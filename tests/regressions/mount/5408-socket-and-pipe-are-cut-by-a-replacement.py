"""M31: "`mount --replace` fails no call of a running job".

A job's server listens on a Unix socket in the mount, and another of its processes reads a named pipe there. After a replacement
the job's own clients get ECONNREFUSED, and an open to write the pipe finds no reader: it gives ENXIO, or waits for ever.
A replacement that is refused, or that waits for the job, keeps the promise too.
"""

import os
import socket
import subprocess

from rig import BINARY, Cluster, given, promise, within


def failures(mnt):
    failed = []
    try:
        with socket.socket(socket.AF_UNIX) as client:
            client.connect(str(mnt / "socket"))
    except OSError as error:
        failed.append(f"connect: {error.strerror}")
    try:
        os.close(os.open(mnt / "pipe", os.O_WRONLY | os.O_NONBLOCK))
    except OSError as error:
        failed.append(f"open of the pipe: {error.strerror}")
    return failed


with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    mnt, new = c.mount(), None
    server = socket.socket(socket.AF_UNIX)
    server.bind(str(mnt / "socket"))
    server.listen()
    os.mkfifo(mnt / "pipe")
    reader = os.open(mnt / "pipe", os.O_RDONLY | os.O_NONBLOCK)
    given(not failures(mnt), "the socket and the pipe did not work before")
    try:
        if not os.environ.get("CONTROL"):
            before = os.stat(mnt).st_dev
            new = subprocess.Popen([BINARY, "mount", "--replace", mnt], env=c.env(), stdout=subprocess.DEVNULL)
            within(20, lambda: os.stat(mnt).st_dev != before or new.poll() is not None)
        failed = failures(mnt)
        promise(not failed, "; ".join(failed))
    finally:
        if new:
            new.kill()
            subprocess.run(["umount", "-l", mnt], stderr=subprocess.DEVNULL)
