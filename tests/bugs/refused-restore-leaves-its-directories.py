#!/usr/bin/env python3
"""Owed (E2): a write that ends with a definite no has changed nothing.

Instead: `restore` of a file whose directory has gone makes that again, and leaves it if the quota then refuses the file.
"""

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("mkdir", "-p", "/q/d"), c.run("put", "-", "/q/d/f", data=b"text"), c.run("rm", "-r", "/q/d")
    c.run("quota", "set", "/q", "--files", 1)
    done = c.attempt("restore", "/q/d/f")
    given(b"quota exceeded" in done.stderr, f"the quota did not refuse it: {done.stderr}")
    promise(done.returncode != 1 or not c.run("ls", "/q"), "it exits with 1, and has made /q/d")
