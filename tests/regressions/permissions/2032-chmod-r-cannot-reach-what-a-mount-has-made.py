"""Owed (C4): `chmod -R` and `chown -R` change all that is below their paths.

Instead they fail with "name too long" at the 2,049th level, though a mount lets any user make deeper directories, and `du`,
`rm -r`, `restore` and snapshots all reach those.
"""

import os

from rig import Cluster, promise

DEPTH = 2040 if os.environ.get("CONTROL") == "1" else 2060

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 4, "--shards", 4) as c:
    directory = os.open(c.mount(), os.O_RDONLY)
    for _ in range(DEPTH):
        try:
            os.mkdir("d", 0o755, dir_fd=directory)
        except OSError:
            break
        parent, directory = directory, os.open("d", os.O_RDONLY, dir_fd=directory)
        os.close(parent)
    done = c.attempt("chmod", "-R", "700", "/d")
    mode = os.fstat(directory).st_mode & 0o777
    promise(
        mode == 0o700,
        f"the deepest directory keeps mode {mode:o}. chmod exited with {done.returncode}: ...{done.stderr.decode().strip()[-30:]}",
    )
