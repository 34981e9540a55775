#!/usr/bin/env python3
"""Owed (N5): "A user can see and read in it what they could in its source at the instant."

Instead: root's `mount --snapshot` of a private directory in a team's directory has a top of mode 000. The owner, who has made
the snapshot, can read nothing in it.
"""

import os
import subprocess

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    os.umask(0o022), c.root.chmod(0o755)
    c.run("mkdir", "-p", "/team/alice"), c.run("put", "-", "/team/alice/file", data=b"hers")
    c.run("chown", "0:500", "/team"), c.run("chmod", "755" if os.environ.get("CONTROL") else "750", "/team")
    c.run("chown", "-R", "1001:1001", "/team/alice"), c.run("chmod", "700", "/team/alice")
    c.run("issue", c.dir, "user:1001:1001:500", c.root / "alice")
    c.run("--cluster", c.root / "alice", "snapshot", "create", "/team/alice", "hers")

    def cat(path):
        return subprocess.run(
            ["cat", path.relative_to(c.root)],
            cwd=c.root,
            user=1001,
            group=1001,
            extra_groups=[500],
            capture_output=True,
        )

    given(cat(c.mount() / "team/alice/file").stdout == b"hers", "she cannot read the source")
    read = cat(c.mount("east", "--snapshot", "hers") / "file")
    promise(read.stdout == b"hers", f"she cannot read her own snapshot: {read.stderr.decode().strip()}")
