#!/usr/bin/env python3
"""Owed (X2, N5): a user learns only what POSIX lets them, so no name in a directory that they may search but not read.

Instead: `snapshot list` tells every user the path of a source below a directory of mode 711. That name is all that guards
the live tree below it, and the snapshot's copy needs no name at all. `quota list` hides such a path.
"""

import os

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    for name, who in ("alice", "1001:1001"), ("bob", "1002:1002"):
        c.run("issue", c.dir, f"user:{who}", c.root / name)
    alice = lambda *args, **more: c.run("--cluster", c.root / "alice", *args, **more)
    bob = lambda *args: c.attempt("--cluster", c.root / "bob", *args).stdout

    os.umask(0o022)
    alice("mkdir", "-p", "/home/unguessable-7f3a"), alice("chmod", "711", "/home")
    c.run("quota", "set", "/home/unguessable-7f3a", "--bytes", "1GB")
    if not os.environ.get("CONTROL"):
        alice("snapshot", "create", "/home/unguessable-7f3a", "one")

    seen = bob("ls", "/home") + bob("quota", "list", "--json") + bob("snapshot", "list", "--json")
    promise(b"unguessable" not in seen, "another user learns a name in a directory of mode 711")
