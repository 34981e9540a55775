"""Owed (H1, H7; history.md: set-id bits come back "if the owner or root restores them"): nobody but its owner changes a mode.

Instead, once another user has restored the program, and so rightly without that bit, this counts as the owner's chmod. Root's
`restore --at` then drops the bit too, with exit code 0.

With CONTROL=1 only root restores.
"""

import os

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1001:1001", c.root / "alice")
    alice = "--cluster", c.root / "alice"
    c.run("mkdir", "/bin"), c.run("chown", "1001:1001", "/bin")
    c.run("put", "-", "/bin/tool", data=b"text"), c.run("chmod", "4755", "/bin/tool")
    c.run("mkdir", "/mark")
    then = c.json("stat", "/mark")["ctime"]
    c.run(*alice, "rm", "/bin/tool")
    if not CONTROL:
        c.run(*alice, "restore", "/bin/tool"), c.run("rm", "/bin/tool")
    c.run("restore", "--at", then, "/bin/tool")
    mode = c.run("ls", "-l", "/bin").split()[0].decode()
    promise(mode == "-rwsr-xr-x", f"root gets it back as {mode}")
