#!/usr/bin/env python3
"""Owed: a file whose contents are out of reach holds up its own readers, and nobody else.

Instead many threads that each prefetch a few pages, and then wait for a page of a mapping, keep all of the kernel's background requests.
"""
from rig import *

READERS = """
import mmap, os, sys
fd = os.open(sys.argv[1], os.O_RDONLY)
(mapping := mmap.mmap(fd, 0, access=mmap.ACCESS_COPY)).madvise(mmap.MADV_RANDOM)
first = (4 << 20) + 40960 * next((number for number in range(79) if os.fork() == 0), 79)
for number in range(4):
    os.posix_fadvise(fd, first + number * 8192, 4096, os.POSIX_FADV_WILLNEED)
mapping[first + 4 * 8192]
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    c.run("put", "-", "/damaged", data=os.urandom(8 << 20))
    # A new volume's first check may write a block once more just after the save, and the others would be repaired from it.
    while blocks := list(c.dir.glob("**/blocks/*/*.1.1+2.*")):
        [block.unlink() for block in blocks if block.suffix != ".part"]
        time.sleep(2)
    c.run("put", "-", "/sound", data=os.urandom(1 << 20))
    mount = c.mount()
    readers = subprocess.Popen([sys.executable, "-c", READERS, mount / "damaged"], start_new_session=True)
    try:
        time.sleep(3)
        given(readers.poll() is None, "the readers failed")
        other = subprocess.Popen(["cat", mount / "sound"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        promise(within(15, lambda: other.poll() == 0), "cat of a sound file hung for 15 s, behind the reads of a damaged one")
    finally:
        os.killpg(readers.pid, signal.SIGKILL)
