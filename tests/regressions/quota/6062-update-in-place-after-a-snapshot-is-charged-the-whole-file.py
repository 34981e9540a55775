"""Owed (W3; quotas.md): the version before an update in place of a large file counts only for what the update stored anew.

Instead, once a snapshot has a database of 96 MiB in a quota of 150, a write of six bytes to it gets EDQUOT, and so does every later
one. No purge helps. Where there is room, each snapshot followed by such a write takes another 96 MiB.

With CONTROL=1 there is no snapshot.
"""

import os

from rig import Cluster, promise

MIB = 1 << 20

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mnt = c.mount()
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", 150 * MIB)
    c.run("put", "-", "/q/db", data=os.urandom(MIB) * 96)
    for night in range(3):
        if os.environ.get("CONTROL") != "1":
            c.run("snapshot", "create", "/q", f"night{night}")
        try:
            with open(mnt / "q/db", "r+b") as db:
                db.write(b"update")
        except OSError as error:
            promise(False, f"six bytes cannot be written over: {error.strerror}, with {c.json('quota', 'list')}")
