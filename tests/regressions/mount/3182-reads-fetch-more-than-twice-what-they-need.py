#!/usr/bin/env python3
"""Owed (R5): reading ahead fetches at most twice what a program reads.

This counts what the storage nodes read, so it includes the second requests that a slow answer brings on.
The arguments choose patterns. Runs of pages have a script of their own.
"""

import mmap
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import Cluster, given, promise

MIB, dice = 1 << 20, random.Random(2)
# What each pattern needs, whether it is mapped, and each reader's ranges. For one page the kernel asks for 128 KiB.
PATTERNS = {
    "scattered": (10 * MIB, False, [[(dice.randrange(63 * MIB), MIB // 2) for _ in range(20)]]),
    "pages": (100 << 17, True, [[(dice.randrange(63 * MIB), 8) for _ in range(100)]]),
    "runs of pages": (2 * MIB, True, [[(n * 16 * MIB + 3_500_000, MIB // 2) for n in range(4)]]),
    "in quarters": (64 * MIB, False, [[(n * 16 * MIB, 16 * MIB)] for n in range(4)]),
    "in step": (64 * MIB, False, [[(n * MIB, MIB) for n in range(64)]] * 4),
}

# A scrub would add its block of 4 MiB to what the nodes read.
with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2, "--scrub-period", "3650d") as c:
    data, path, nodes = os.urandom(64 * MIB), c.mount() / "f", c.nodes(role="storage")
    fetched = lambda: sum(int(Path(f"/proc/{it['pid']}/io").read_text().split()[1]) for it in nodes)
    c.run("put", "-", "/f", data=data)

    def is_right(ranges):
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as pages:
            read = lambda at, size: pages[at : at + size] if is_mapped else os.pread(file.fileno(), size, at)
            return all(read(at, size) == data[at : at + size] for at, size in ranges)

    for name in sys.argv[1:] or [it for it in PATTERNS if it != "runs of pages"]:
        needed, is_mapped, readers = PATTERNS[name]
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        before = fetched()
        given(all(ThreadPoolExecutor().map(is_right, readers)), f"{name}: wrong bytes")
        time.sleep(0.5)
        promise((cost := fetched() - before) <= 2 * needed, f"{name}: {cost} bytes were fetched for {needed}")
