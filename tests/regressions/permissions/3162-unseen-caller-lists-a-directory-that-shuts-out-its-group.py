"""Owed (X9, X13): a user whose group a directory shuts out learns no names below it through root's mount.

Instead, if the mount has a pid namespace of its own, it cannot see the caller's supplementary groups, and takes it to have none.

With CONTROL=1 the mount is in the caller's namespace.
"""

import os
import subprocess

from rig import BINARY, Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("mkdir", "-p", "/d/inner/secret"), c.run("chown", "0:2000", "/d"), c.run("chmod", "705", "/d")
    (point := c.root / "mnt").mkdir(), c.root.chmod(0o755)
    apart = [] if os.environ.get("CONTROL") == "1" else ["unshare", "--pid", "--kill-child"]
    c.mounts[point] = subprocess.Popen([*apart, BINARY, "mount", point], env=c.env(), stderr=subprocess.DEVNULL)
    given(within(30, lambda: os.path.ismount(point)), "the mount did not come up")
    ls = lambda path: subprocess.run(["ls", path], user=1001, group=1001, extra_groups=[2000], capture_output=True)
    given(ls(point).stdout == b"d\n", f"the user cannot list the top: {ls(point).stderr}")
    promise(not (names := ls(point / "d/inner").stdout), f"the user is shown {names}")
