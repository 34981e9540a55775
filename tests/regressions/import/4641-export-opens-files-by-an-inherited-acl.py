"""Owed (I6, B4): `export` and `backup get` give nobody a right that the original withheld.

Instead, below a local directory with a default ACL every copy inherits that ACL, and its users get the rights of the file's group.
"""

import os
import struct
import subprocess
from pathlib import Path

from rig import Cluster, given, promise

STRANGER = 4641
OWNER, USER, GROUP, MASK, OTHERS, NOBODY = 1, 2, 4, 16, 32, 0xFFFFFFFF
ENTRIES = [(OWNER, 7, NOBODY), (USER, 7, STRANGER), (GROUP, 5, NOBODY), (MASK, 7, NOBODY), (OTHERS, 5, NOBODY)]
ACL = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *it) for it in ENTRIES)


def stranger_may(program: str, path: Path) -> bool:
    command = ["setpriv", f"--reuid={STRANGER}", f"--regid={STRANGER}", "--clear-groups", program, path]
    return subprocess.run(command, capture_output=True).returncode == 0


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "-p", "/top/team")
    c.run("put", "-", "/top/open", data=b"for all")
    c.run("put", "-", "/top/secret", data=b"for the group")
    c.run("chmod", "640", "/top/secret")
    c.run("chmod", "770", "/top/team")
    c.run("backup", "create", c.root / "backup")

    vault = c.root / "vault"
    vault.mkdir()
    c.root.chmod(0o755)
    os.setxattr(vault, "system.posix_acl_default", ACL)
    c.run("export", "/top", vault / "exported")
    c.run("backup", "get", c.root / "backup", "/top", "--to", vault / "recovered")
    for copy in (vault / "exported", vault / "recovered"):
        given(stranger_may("cat", copy / "open"), "the stranger cannot reach the copy")
        promise(not stranger_may("cat", copy / "secret"), f"a stranger reads a file of mode 640 in {copy.name}")
        promise(not stranger_may("ls", copy / "team"), f"a stranger lists a directory of mode 770 in {copy.name}")
    promise(b" 2 unchanged" in c.run("export", "/top", vault / "exported"), "a second run has found work")
