#!/usr/bin/env python3
"""Owed (M11): in a nearly full cluster a file of any length is saved, or its write fails, and not only its close."""

import errno
import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, given, promise, within

SIZES = [2_000_000, 1_600_000, 1_200_000, 900_000, 600_000, 300_000]


def save(path: str, data: bytes) -> str:
    file, left, end = os.open(path, os.O_WRONLY | os.O_CREAT), data, "saved"
    try:
        while left:
            left = left[os.write(file, left) :]
    except OSError as error:
        end = errno.errorcode[error.errno]
    try:
        os.close(file)
    except OSError:
        return "refused at its close" if end == "saved" else end
    return end


def is_still(c: Cluster) -> bool:
    """A mount cannot know of room that a move of blocks is about to take."""
    before = c.json("admin", "disks")
    time.sleep(3)
    return c.json("admin", "disks") == before and all(disk["state"] == "up" for disk in before)


def fill_and_write(c: Cluster, filling: list[int]) -> None:
    mount, refusals = c.mount("east", "--spool", c.root), 0
    for number, size in zip(range(400), itertools.cycle(filling)):
        done = c.attempt("put", "-", f"/f{number}", data=os.urandom(SIZES[0] if refusals else size))
        if (refusals := refusals + (b"no space" in done.stderr)) == 4:
            break
    given(refusals == 4, "the cluster does not fill")
    ends = []
    # Blocks that move to emptier disks can make room for all six, and then they are tried again.
    for number, size in enumerate(SIZES * 8):
        if size == SIZES[0] and "ENOSPC" in ends:
            break
        given(within(120, lambda: is_still(c)), "blocks go on moving")
        data = os.urandom(size)
        ends.append(save(f"{mount}/careless-{number}", data))
        promise(ends[-1] in ("saved", "ENOSPC"), f"a file of {size} bytes was {ends[-1]}")
        if ends[-1] == "saved":
            promise(c.attempt("cat", f"/careless-{number}").stdout == data, f"a file of {size} bytes only seemed saved")
    given("ENOSPC" in ends, "every file had room")


FLAGS = "--regions", 1, "--storage-nodes", 8, "--shards", 4, "--disk-size", "16MiB"
with Cluster(*FLAGS) as even, Cluster(*FLAGS) as mixed, ThreadPoolExecutor() as pool:
    list(pool.map(fill_and_write, [even, mixed], [[2_000_000], [2_000_000, 300_000, 2_000_000, 20_000]]))
    print("ok")
