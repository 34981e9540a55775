"""Owed (O17; `admin set --help`): `--copies-up-to` keeps new files up to that size, and a longer file's last span, as three copies.

Instead it is compared with each span. A span at 4+2 has at most 16 MiB, so from that setting on a file of any length is three copies.

CONTROL=1 sets 15 MiB.
"""

import os

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 7, "--shards", 2) as c:
    c.run("admin", "set", "--copies-up-to", "15MiB" if os.environ.get("CONTROL") == "1" else "16MiB")
    c.run("admin", "wait-healthy")
    c.run("put", "-", "/large", data=os.urandom(96 << 20))
    taken = sum(it.stat().st_size for it in c.dir.glob("data/*/disk-1/blocks/*/*")) >> 20
    promise(taken < 220, f"a file of 96 MiB takes {taken} MiB")
