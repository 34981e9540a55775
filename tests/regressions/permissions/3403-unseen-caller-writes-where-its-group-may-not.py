"""Owed (X2, X13): a user whose group may not write a directory or a file cannot change it through root's mount.

Instead, if the mount has a pid namespace of its own and others may write there, the user passes for one of those.

With CONTROL=1 the mount is in the caller's namespace.
"""

import os
import subprocess

from rig import BINARY, Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("mkdir", "-m", "777", "/d", "/open", "/open/sub")
    for path in "/d/a", "/d/b", "/open/f":
        c.run("put", "-", path)
    for mode, path in ("757", "/d"), ("757", "/open/sub"), ("646", "/open/f"):
        c.run("chown", "0:2000", path), c.run("chmod", mode, path)
    c.run("mkdir", "-m", "777", "/other")
    (point := c.root / "mnt").mkdir(), c.root.chmod(0o755)
    apart = [] if os.environ.get("CONTROL") == "1" else ["unshare", "--pid", "--kill-child"]
    c.mounts[point] = subprocess.Popen([*apart, BINARY, "mount", point], env=c.env(), stderr=subprocess.DEVNULL)
    given(within(30, lambda: os.path.ismount(point)), "the mount did not come up")

    def works(command: str) -> bool:
        ids = {"user": 1001, "group": 1001, "extra_groups": [2000]}
        return subprocess.run(command.format(point), shell=True, capture_output=True, **ids).returncode == 0

    given(works("mkdir {0}/open/own") and works("mv {0}/open/own {0}/other"), "the user can write nowhere")
    denied = ["mkdir {0}/d/new", "rm -f {0}/d/a", "mv {0}/d/b {0}/open", "ln -s x {0}/d/link"]
    denied += ["touch -c {0}/open/f", "mv {0}/open/sub {0}/other"]
    promise(not (done := [it for it in denied if works(it)]), f"the user could do {done}")
