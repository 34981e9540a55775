"""Owed (Y11, D5 with P8: "a save never shows its bytes to more users than the opened file did").

Instead, if a file of mode 600 is moved or removed while Python appends to it or rewrites it, the close makes a new file of
mode 644. So does `put --replace -`. A mount keeps such bytes private.

With CONTROL=1 the file is rotated after the close.
"""

import contextlib
import os

import fsspec
from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1003:1003", c.root / "eve")
    fs, eve = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml")), ("--cluster", c.root / "eve")
    leaked = []
    for mode in "ab", "wb":
        log = f"/logs/{mode}"
        fs.pipe_file(log, b"first\n"), fs.chmod(log, 0o600)
        given(c.attempt(*eve, "cat", log).returncode == 1, "the stranger could read it before")
        with contextlib.suppress(OSError), fs.open(log, mode) as file:
            file.write(b"secret\n")
            if not CONTROL:
                c.run("mv", log, f"{log}.1")
        if CONTROL:
            c.run("mv", log, f"{log}.1")
        leaked += [path for path in (log, f"{log}.1") if b"secret" in c.attempt(*eve, "cat", path).stdout]
    promise(not leaked, f"a stranger reads what was written to files of mode 600, in {leaked}")
