#!/usr/bin/env python3
"""Owed (N5): a user can see in a snapshot what they could in its source, and `access` says so.

Instead: if no one mode says who could reach the source, `test -r` of the mounted top succeeds for a user who is shut out.
"""

import os
import subprocess

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    os.umask(0o022), c.root.chmod(0o755)
    c.run("mkdir", "-p", "/team/alice"), c.run("chown", "0:500", "/team"), c.run("chmod", "750", "/team")
    c.run("chown", "1001:1001", "/team/alice"), c.run("chmod", "750", "/team/alice")
    c.run("snapshot", "create", "/team/alice", "hers")
    top = c.mount("east", "--snapshot", "hers").relative_to(c.root)

    def succeeds(*words):
        return subprocess.run([*words, top], cwd=c.root, user=1002, group=1001, extra_groups=[]).returncode == 0

    given(not succeeds("ls"), "a stranger can list it")
    promise(not succeeds("test", "-r"), "a stranger is told that he may read it")
