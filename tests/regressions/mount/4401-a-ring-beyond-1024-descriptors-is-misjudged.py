"""Owed: an io_uring's open to write is refused if its process has a table of direct descriptors, and only then.

Instead, the mount looked at the first 1,024 descriptors only. A ring without a table beyond those was refused, and one
with a table was served if an earlier ring had none.
"""

import errno
import os
import resource

from rig import Cluster, promise
from ring import Files, Ring


def create(ring: Ring, name: str, slot: int = 0) -> int:
    return ring.call(Files.OPENAT, -100, 0, bytes(mount / name), 0o644, os.O_WRONLY | os.O_CREAT, slot=slot)


resource.setrlimit(resource.RLIMIT_NOFILE, (2048, 2048))
with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    mount = c.mount()
    others = [os.open("/dev/null", os.O_RDONLY) for _ in range(1100)]
    plain = create(Ring(), "plain")
    os.close(others[0])
    early = Ring()
    direct = create(Files(), "direct", slot=1)
    promise(plain >= 0 and direct == -errno.EOPNOTSUPP, f"the plain open gave {plain}, and the direct one {direct}")
