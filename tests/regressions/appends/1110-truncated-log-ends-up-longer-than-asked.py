#!/usr/bin/env python3
"""Owed (D2, M5): a truncation that returns 0 gives the file that length, apart from what is appended later.

Instead a log's save put its bytes after those that another had added before the call, and every call returned 0.
"""
import errno
from concurrent.futures import ThreadPoolExecutor
from rig import *

LOG = os.O_WRONLY | os.O_CREAT | os.O_APPEND


def truncates(fd, size):
    try:
        return os.ftruncate(fd, size) or True
    except OSError as error:
        promise(error.errno == errno.ESTALE, f"ftruncate gave {error}")
        return False


with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 1, "--rtt", 100) as c:
    east, west, wrong = c.mount(), c.mount("west"), []
    for mount, other in (east, west), (west, east):
        for own, size in (b"", 4), (b"", 6), (b"", 100), (b"own\n", 4), (b"own\n", 6), (b"own\n", 8), (b"own\n", 100):
            name = f"{mount.name}-{len(own)}-{size}"
            fd = os.open(mount / name, LOG)
            os.write(fd, b"old\n"), os.fsync(fd), c.run("sync", region="west")
            with open(other / name, "ab") as file:
                file.write(b"other\n")
            os.write(fd, own)
            is_done = truncates(fd, size)
            os.close(fd)
            left, whole = c.run("cat", f"/{name}"), b"old\nother\n" + own
            if left != (whole[:size].ljust(size, b"\0") if is_done else whole):
                wrong.append(f"{name} has {len(left)} bytes after {'success' if is_done else 'ESTALE'}")

    # Both calls find the file as they left it. The log of the one that is refused goes on.
    second = c.mount("west")
    for size in 2, 100:
        c.run("put", "-", f"/both-{size}", data=b"old\n"), c.run("sync", region="west")
        fds = [os.open(mount / f"both-{size}", os.O_RDWR | os.O_APPEND) for mount in (west, second)]
        with ThreadPoolExecutor() as pool:
            are_done = list(pool.map(truncates, fds, (size, size)))
        due = b"old\n"[:size].ljust(size, b"\0")
        promise(all(os.pread(fd, 200, 0) in (b"old\n", due) for fd in fds), "a log reads as it never was")
        for fd in fds:
            try:
                os.write(fd, b"line\n"), os.close(fd)
            except OSError as error:
                wrong.append(f"after two truncations at once a log gave {error}")
        if (left := c.run("cat", f"/both-{size}")) != due + b"line\n" * 2 or not any(are_done):
            wrong.append(f"two truncations at once to {size} gave {are_done}, and left {len(left)} bytes")

    fd = os.open(east / "moved", LOG)
    os.fsync(fd), c.run("mv", "/moved", "/there")
    if not truncates(fd, 3) or os.close(fd) or c.run("cat", "/there") != bytes(3):
        wrong.append("a log that was only moved cannot be extended")
    promise(not wrong, "; ".join(wrong))
    print("held")
