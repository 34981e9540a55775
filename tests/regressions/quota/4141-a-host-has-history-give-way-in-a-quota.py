"""Owed (X3): a `host` credential cannot have a file erased before its retention has ended.

Instead it moves the file below a quota that an admin has set, takes it over, removes it, and fills that quota.
"""

import os

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 2, "--retention", "7d") as c:
    c.run("mkdir", "/limited")
    c.run("quota", "set", "/limited", "--bytes", "1500kB")
    c.run("put", "-", "/prices", data=os.urandom(1_000_000))
    c.run("chown", "1000:1000", "/prices")
    c.run("issue", c.dir, "host", host := c.root / "host.toml")
    c.run("--cluster", host, "mv", "/prices", "/limited/prices")
    c.run("--cluster", host, "chown", "0:0", "/limited/prices")
    c.run("--cluster", host, "rm", "/limited/prices")
    fill = lambda: c.attempt("--cluster", host, "put", "-", "/limited/filler", data=bytes(1_000_000)).returncode == 0
    within(20, fill)
    given(c.attempt("rm", "/limited/filler").returncode in (0, 1), "the cluster does not serve")
    promise(c.attempt("restore", "/limited/prices").returncode == 0, "a host has had another user's file purged")
