#!/usr/bin/env python3
"""Owed (D4): a mount that other users can write to sees their calls and descriptors, or does not start.

Instead one without CAP_SYS_PTRACE served them all by guesses, as in bug 3107. A read-only mount, or one user's, needs no such right.
"""

import os
import subprocess

from rig import BINARY, WITHOUT_PTRACE, Cluster, given, promise, within

given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("put", "-", "/f", data=b"bytes"), c.run("issue", c.dir, "user:0:0", user := c.root / "user.toml")
    for flags in [], ["--cluster", user, "--allow-other"]:
        (point := c.root / f"refused{len(flags)}").mkdir()
        mount = subprocess.Popen([*WITHOUT_PTRACE, BINARY, "mount", *flags, point], env=c.env(), stderr=-1)
        c.mounts[point] = mount
        given(within(60, lambda: mount.poll() is not None or os.path.ismount(point)), "no answer")  # noqa: B023
        promise(not os.path.ismount(point), f"it has mounted with {flags}")
        promise(mount.returncode and b"CAP_SYS_PTRACE" in mount.stderr.read(), "it has not said what it lacks")
    for point in c.mount("east", "--read-only", under=WITHOUT_PTRACE), c.untraced_mount():
        promise((point / "f").read_bytes() == b"bytes", "a mount that needs no such right does not serve")
    print("held")
