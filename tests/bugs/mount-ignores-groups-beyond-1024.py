"""Owed (D4, X2): root's mount serves each user as themselves, with POSIX permissions.

Instead it silently drops all but the lowest 1,024 of a caller's groups. A member of a group that a file shuts out (mode 604) then reads
the file, where a local disk refuses. No document names the limit. Needs root.
"""

import os
import subprocess

from rig import Cluster, given, promise

GROUPS = range(10_000, 10_000 + (1024 if os.environ.get("CONTROL") == "1" else 1025))
given(os.geteuid() == 0, "needs root")

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 8) as c:
    c.root.chmod(0o755)

    def is_read(file):
        file.write_bytes(b"secret")
        os.chown(file, 0, GROUPS[-1])
        file.chmod(0o604)
        return (
            subprocess.run(["cat", file], user=1001, group=1001, extra_groups=list(GROUPS), capture_output=True).stdout
            == b"secret"
        )

    given(not is_read(c.root / "local"), "the local disk does not refuse")
    promise(
        not is_read(c.mount() / "file"), f"a user in {len(GROUPS)} groups read a file that is closed to one of them"
    )
