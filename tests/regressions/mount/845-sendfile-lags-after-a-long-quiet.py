#!/usr/bin/env python3
"""Owed (M7): a reader follows appends to its file within a second, however long that has been quiet.

Instead one that used only `sendfile` got them late, since the mount then seldom looked. One whose process could write
the file got none.
"""

import os
import time
from functools import partial

from rig import Cluster, promise, within

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 8, "--rtt", 20) as c:
    there, copy = c.mount(), os.memfd_create("copy")
    mounts = {region: c.mount(region) for region in ("east", "west")}
    cases = [(region, how) for region in mounts for how in ("read", "moved", "appending", "beside-a-writer")]
    for region, how in cases:
        (there / f"{region}-{how}").write_bytes(b"1")
    c.run("sync", region="west")
    writers = [os.open(mounts[region] / f"{region}-beside-a-writer", os.O_WRONLY) for region in mounts]
    flags = {"appending": os.O_RDWR | os.O_APPEND}
    fds = [os.open(mounts[region] / f"{region}-{how}", flags.get(how, os.O_RDONLY)) for region, how in cases]
    time.sleep(45)
    # Each append but the first comes just after a look, since the files were opened together.
    for (region, how), fd in zip(cases, fds):
        path = there / f"{region}-{how}"
        with open(path.rename(f"{path}.1") if how == "moved" else path, "ab") as file:
            file.write(b"2")
        c.run("sync", region=region)
        has_grown = within(1.5, partial(os.sendfile, copy, fd, 1, 1))
        promise(has_grown, f"{path.name} has ended, over a second after an append")
    promise(os.pread(copy, 99, 0) == b"2" * len(cases), "sendfile copied other bytes")
    print("ok")
