#!/usr/bin/env python3
"""Owed: a file whose contents are out of reach holds up its own readers, and nobody else.

Instead a thread that asks for much read-ahead, and at once waits in a direct read, keeps all of the kernel's background requests.
The mount cannot tell which of its requests it waits for, and so gives none of them up.
"""
import os, subprocess, sys, time
from rig import Cluster, given, promise, within

READER = """
import mmap, os, sys
cached, direct, page = os.open(sys.argv[1], os.O_RDONLY), os.open(sys.argv[1], os.O_RDONLY | os.O_DIRECT), mmap.mmap(-1, 4096)
for number in range(256):
    os.posix_fadvise(cached, (4 << 20) + number * 8192, 4096, os.POSIX_FADV_WILLNEED)
os.preadv(direct, [page], 7 << 20)
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    c.run("put", "-", "/damaged", data=os.urandom(8 << 20))
    # A new volume's first check may write a block once more just after the save, and the others would be repaired from it.
    while blocks := list(c.dir.glob("**/blocks/*/*.1.1+2.*")):
        [block.unlink() for block in blocks if block.suffix != ".part"]
        time.sleep(2)
    c.run("put", "-", "/sound", data=os.urandom(1 << 20))
    mount = c.mount()
    reader = subprocess.Popen([sys.executable, "-c", READER, mount / "damaged"])
    time.sleep(3)
    given(reader.poll() is None, "the reader failed")
    other = subprocess.Popen(["cat", mount / "sound"], stdout=subprocess.DEVNULL)
    is_served = within(20, lambda: other.poll() == 0)
    reader.kill()
    promise(is_served, "cat of a sound file hung for 20 s, behind the reads of a damaged one")
