"""S2: after `sync --contents`, the region can read the files with no other region's help.

After `admin rejoin`, it exits with 0 at once and says that no region has the files that the rejoined region has brought back.
They are not copied, so they cannot be read once that region is switched off.
"""

import os
import time

from rig import Cluster, given, promise

CONTROL, R = bool(os.environ.get("CONTROL")), os.urandom
EAST = [f"east-{kind}-{n}" for kind in ("meta", "storage") for n in (1, 2, 3)]
WEST_DISKS = [f"west-storage-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8) as c:
    c.kill(*WEST_DISKS)  # so that the next bytes are not copied
    data = R(5000)
    c.run("put", "-", "/f", data=data)
    c.run("sync", region="west")
    c.kill(*EAST)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
    if not CONTROL:  # west tries to copy the file while east is lost
        c.start(*WEST_DISKS)
        c.run("admin", "lost-files", region="west")
        time.sleep(20)
    c.start(*EAST)
    c.run("admin", "rejoin", "east", "--yes", region="west")
    if CONTROL:
        c.start(*WEST_DISKS)
    given(c.run("cat", "/f") == data, "east cannot read the file")
    synced = c.attempt("sync", "--contents", "--timeout", "90s", region="west")
    given(synced.returncode == 0, "sync --contents failed")
    c.power_off(*EAST)
    read = c.attempt("cat", "/f", "--timeout", "8s", region="west")
    promise(
        read.stdout == data,
        f"sync --contents exited with 0 ({synced.stdout + synced.stderr!r}), but west cannot read /f alone: exit {read.returncode}",
    )
