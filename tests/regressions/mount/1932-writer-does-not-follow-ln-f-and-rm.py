"""V3, and semantics.md "link": "If the old name is then removed on the same mount, descriptors that are open to write go
on under the new one."

`ln -f log log.1; rm log` on the writer's own mount. If log.1 existed, `ln` links to a passing name and renames that. The
file then has one name, and the writer gets EPERM for good.

CONTROL=1: log.1 does not exist beforehand.
"""

import os
import subprocess

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    mount = c.mount()
    if not os.environ.get("CONTROL"):
        (mount / "log.1").touch()
    script = "exec 3>> log; echo one >&3; ln -f log log.1; rm log; echo two >&3"
    said = subprocess.run(["bash", "-c", script], cwd=mount, capture_output=True, text=True).stderr.strip()
    promise(c.run("cat", "/log.1") == b"one\ntwo\n", f"the log lacks its second line: {said}")
