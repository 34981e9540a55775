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

    def is_read(file, mode=0o604):
        file.write_bytes(b"secret")
        os.chown(file, 0, GROUPS[-1])
        file.chmod(mode)
        return (
            subprocess.run(["cat", file], user=1001, group=1001, extra_groups=list(GROUPS), capture_output=True).stdout
            == b"secret"
        )

    given(not is_read(c.root / "local"), "the local disk does not refuse")
    promise(
        not is_read(c.mount() / "file"), f"a user in {len(GROUPS)} groups read a file that is closed to one of them"
    )
    GROUPS, mount = range(3_000_000_000, 3_000_000_000 + (1024 if len(GROUPS) == 1024 else 65_536)), c.mount()
    promise(
        not is_read(mount / "closed") and is_read(mount / "open", 0o640),
        f"the last of {len(GROUPS)} groups does not count",
    )
    (mount / "d").mkdir(0o770), os.chown(mount / "d", 0, GROUPS[-1]), (mount / "d").chmod(0o770)
    work = "cd $0 && mkdir a b && echo 1 >> a/f && mv a/f b && mv b a && ls a/b && rm -r a"
    done = subprocess.run(["sh", "-c", work, mount / "d"], user=1001, group=1001, extra_groups=list(GROUPS))
    promise(done.returncode == 0, "that user cannot work in the directory of their last group")
