"""Owed (O3, T1; operations.md "A lost replacement"): `status` reports a file as lost only if no region has it, and `sync --contents` waits for all others.

West has files to copy when it is cut off. Meanwhile east drains some disks, which moves those files' blocks. On its return, west's storage nodes reach east before west's
copy of the registry has caught up. They ask the drained disks, and log the files as lost. `status` then says that no region has them, and to remove them, though east reads them all.
The control drains nothing.
"""

import os
import re

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
STORAGE, LATE = [[f"west-{kind}-{n}" for n in (1, 2, 3)] for kind in ("storage", "meta")]

with Cluster(
    "--regions",
    2,
    "--meta-nodes",
    6,
    "--replicas",
    3,
    "--storage-nodes",
    3,
    "--disks",
    2,
    "--shards",
    2,
    "--repair-grace",
    "1h",
) as c:
    for n in range(400):
        (c.root / "local" / str(n % 16)).mkdir(parents=True, exist_ok=True)
        (c.root / "local" / str(n % 16) / str(n)).write_bytes(os.urandom(5000))
    c.kill(*STORAGE)  # so that west has a backlog
    c.run("put", "-r", c.root / "local", "/files"), c.run("sync", region="west")
    c.dev("cut", "west")
    for name in STORAGE:
        c.dev("start", name, "--unattended")
    one_of_each = {
        row[1]: row[0]
        for row in map(str.split, c.run("admin", "disks").decode().splitlines())
        if row[1].startswith("east")
    }
    for disk in [] if CONTROL else one_of_each.values():
        c.run("admin", "drain", disk, "--timeout", "60s")

    c.kill(*LATE), c.dev("heal")  # the set with the registry is the last to catch up
    claims = []
    within(25, lambda: claims.extend(re.findall(r".*no region has.*", c.run("status").decode())) or claims)
    given(c.attempt("get", "-r", "/files", c.root / "copy").returncode == 0, "east cannot read the files")
    promise(not claims, f"east reads every file, but status says {claims}")
    print("held")
