"""Owed: a device or a pipe that is named as LOCAL is written to or refused, and never replaced, as with `get`.

Instead `export FILE LOCAL` and `backup get DIR FILE --to LOCAL` rename a regular file over it, and exit with 0. So root's trial of a
backup with the null device as its target replaces that device for the whole machine. This script makes a device and a pipe of its own.
"""

import os
import stat

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("put", "-", "/file", data=b"bytes")
    c.run("backup", "create", c.root / "backup")
    commands = (
        [("get", "/file")] if CONTROL else [("export", "/file"), ("backup", "get", c.root / "backup", "/file", "--to")]
    )
    replaced = []
    for command in commands:
        for kind, name in ((stat.S_IFCHR, "null"), (stat.S_IFIFO, "pipe")):
            node = c.root / f"{command[0]}-{name}"
            os.mknod(node, kind | 0o666, os.makedev(1, 3))
            reader = os.open(node, os.O_RDONLY | os.O_NONBLOCK) if name == "pipe" else None
            done = c.attempt(*command, node)
            if stat.S_IFMT(node.lstat().st_mode) != kind:
                replaced.append(f"{node.name}: exit {done.returncode}, {stat.filemode(node.lstat().st_mode)}")
    promise(not replaced, f"these are regular files now: {replaced}")
