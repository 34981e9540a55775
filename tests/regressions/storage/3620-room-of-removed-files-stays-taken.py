"""Owed: the room of removed files comes back once the retention period is over.

Instead, rarely, some of it was still taken two minutes after three times the capacity has passed through two regions.

With CONTROL=1 nothing passes through.
"""

import contextlib
import os

from rig import Cluster, promise, within

DISK_BYTES, FILE_BYTES = 16 << 20, 1_000_000
FLAGS = "--regions", 2, "--rtt", 20, "--storage-nodes", 6, "--shards", 8, "--retention", "1s", "--disk-size", DISK_BYTES


def used(c: Cluster) -> int:
    total = 0
    for folder, _, names in (it for node in c.dir.glob("data/*-storage-*") for it in os.walk(node)):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                # Erasure punches holes, and leaves a segment its length.
                found = os.stat(f"{folder}/{name}")
                total += min(found.st_size, found.st_blocks * 512)
    return total


with Cluster(*FLAGS) as c:
    for number in range(8):
        c.run("put", "-", f"/kept-{number}", data=os.urandom(FILE_BYTES))
    c.run("sync", "--contents", region="west")
    at_first = used(c)
    assert at_first > 2 * 8 * FILE_BYTES
    for _ in range(0 if os.environ.get("CONTROL") == "1" else 14):
        for number in range(22):
            c.attempt("put", "-", f"/passing-{number}", data=os.urandom(FILE_BYTES))
            c.attempt("rm", f"/passing-{number}")
        promise(within(120, lambda: used(c) < 3 * DISK_BYTES), f"{used(c)} bytes stay taken after a round")
    promise(
        within(120, lambda: used(c) <= at_first * 1.05), f"{used(c)} bytes stay taken, and {at_first} were at first"
    )
