"""R5, mounting.md: "Reads that follow one another are read ahead by no more than they have read... So a program fetches at most twice what it reads."

A program reads the first 64 KiB of each of 30 files, 8 KiB at a time, and maps nothing. The mount receives about four times that.

CONTROL=1 reads the first 3 MiB of each.
"""

import os
import re
import subprocess
import time

from rig import Cluster, given, promise

FILES, LENGTH = 30, 3 << 20 if os.environ.get("CONTROL") else 64 << 10


def received(process):
    sockets = subprocess.check_output(["ss", "-tinpHO"], text=True).splitlines()
    return sum(
        int(count)
        for line in sockets
        if f"pid={process.pid}," in line
        for count in re.findall(r"bytes_received:(\d+)", line)
    )


with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    for n in range(FILES):
        c.run("put", "-", f"/f{n}", data=os.urandom(4 << 20))
    mount = c.mount()
    os.listdir(mount)
    before = received(c.mounts[mount])
    for n in range(FILES):
        with open(mount / f"f{n}", "rb", buffering=0) as file:
            for _ in range(LENGTH // 8192):
                file.read(8192)
    time.sleep(1)
    times = (received(c.mounts[mount]) - before) / (FILES * LENGTH)
    given(times >= 1, "the mount's sockets could not be measured")
    # The rest is room for checksums, handshakes and lookups.
    promise(times <= 2.6, f"the mount fetched {times:.1f} times what the program read")
