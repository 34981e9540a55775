"""D2: apart from the listed differences, rsync prints and leaves the same on a mount as on a local disk.

Of `fallocate`, semantics.md lists only the punching of a hole as refused. But FALLOC_FL_KEEP_SIZE is refused too, so
`rsync --preallocate` prints an error for every file. The bytes are right.
"""

import os
import subprocess

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    point, source = c.mount(), c.root / "source"
    source.write_bytes(os.urandom(100_000))
    flags = [] if os.environ.get("CONTROL") else ["--preallocate"]
    local, mounted = (
        subprocess.run(["rsync", "-a", *flags, source, to / "copy"], capture_output=True, text=True)
        for to in (c.root, point)
    )
    given(local.returncode == 0 and not local.stderr, f"on the local disk: {local.stderr}")
    promise(mounted.returncode == 0 and not mounted.stderr, f"exit {mounted.returncode}: {mounted.stderr.strip()}")
