#!/usr/bin/env python3
"""Owed: however many wait for a file whose contents are out of reach, other files can be read, and those who wait get its bytes in the end.

Instead their read-ahead takes all of the kernel's 256 background requests. Giving some of that up must show to none of them as an error.
"""
import mmap, os, subprocess, time
from concurrent.futures import ThreadPoolExecutor
from rig import Cluster, given, promise, within

DATA, READERS, PAGE = os.urandom(8 << 20), 420, 4096


def read(number):
    """One in five bypasses the cache, and so has no read-ahead."""
    offset = (4 << 20) + number * 2 * PAGE
    page = mmap.mmap(-1, PAGE)
    try:
        os.preadv(cached if number % 5 else direct, [page], offset)
    except OSError:
        return False
    return page[:] == DATA[offset : offset + PAGE]


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    c.run("put", "-", "/far", data=DATA), c.run("put", "-", "/sound", data=DATA[: 1 << 20])
    time.sleep(2)  # A new volume's first check may write a block once more just after the save.
    second_span = list(c.dir.glob("**/blocks/*/*.1.1+2.*"))
    given(len(second_span) == 3, "the second span's blocks were not found")
    for number, block in enumerate(second_span):
        block.rename(c.root / f"block{number}")
    mount = c.mount()
    cached, direct = os.open(mount / "far", os.O_RDONLY), os.open(mount / "far", os.O_RDONLY | os.O_DIRECT)
    os.posix_fadvise(cached, 0, 0, os.POSIX_FADV_RANDOM)
    pool = ThreadPoolExecutor(READERS)
    reads = pool.map(read, range(READERS))
    time.sleep(3)
    other = subprocess.Popen(["cat", mount / "sound"], stdout=subprocess.DEVNULL)
    is_served = within(45, lambda: other.poll() == 0)
    for number, block in enumerate(second_span):
        (c.root / f"block{number}").rename(block)
    promise(is_served, "cat of a sound file hung for 45 s")
    wrong = list(reads).count(False)
    promise(not wrong, f"{wrong} of the readers that waited got an error or other bytes")
