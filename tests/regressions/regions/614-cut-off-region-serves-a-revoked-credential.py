#!/usr/bin/env python3
"""Owed: a credential that has been revoked opens nothing.

Instead: a region that is cut off cannot hear of the revocation, and serves the credential until it is joined again. `admin revoke` names its nodes.
"""
from rig import *

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8) as c:
    thief = c.root / "thief.toml"
    c.run("issue", c.dir, "user:1001:1001", thief)
    c.run("put", "-", "/file", data=b"bytes"), c.run("sync", region="west")
    c.dev("cut", "west")
    c.attempt("--timeout", "10s", "admin", "revoke", thief)
    given(c.attempt("--cluster", thief, "cat", "/file").returncode == 2, "the primary has not revoked it")
    promise(c.attempt("--cluster", thief, "cat", "/file", region="west").returncode != 0, "the west served a revoked credential")
