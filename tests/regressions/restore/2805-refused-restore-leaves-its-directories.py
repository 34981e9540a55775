#!/usr/bin/env python3
"""Owed (E2, E8): a write that ends with a definite no has changed nothing, and one that has done a part says so.

Instead: `restore` of a file whose directory has gone makes that again, and leaves it if the quota then refuses the file.
"""

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:

    def fill(top: str) -> None:
        c.run("mkdir", "-p", f"{top}/d/e"), c.run("put", "-", f"{top}/d/e/f", data=b"text")

    for top, limit, enough, path in (
        ("/files", "--files", 3, "d/e/f"),
        ("/bytes", "--bytes", 4, "d/e/f"),
        ("/directory", "--files", 2, "d/e"),
    ):
        fill(top), c.run("rm", "-r", f"{top}/d"), c.run("quota", "set", top, limit, enough - 1)
        done = c.attempt("restore", f"{top}/{path}")
        given(b"quota exceeded" in done.stderr, f"the quota did not refuse it: {done.stderr}")
        left = c.run("ls", top)
        promise(done.returncode == 1 and not left, f"it exits with {done.returncode}, and has made {left} in {top}")
        if path == "d/e/f":
            c.run("quota", "set", top, limit, enough)
            promise(c.attempt("restore", f"{top}/{path}").returncode == 0, f"it is refused though it fits in {top}")

    # The bytes of a removed file count no more, so they need room too.
    fill("/full"), c.run("quota", "set", "/full", "--bytes", 3), c.run("rm", "-r", "/full/d")
    done, left = c.attempt("restore", "/full/d/e/f"), c.run("ls", "/full")
    promise(done.returncode == 1 and not left, f"it exits with {done.returncode}, and has made {left} in /full")

    # This quota comes back with its directory, so it cannot be asked beforehand.
    fill("/own"), c.run("quota", "set", "/own/d", "--files", 1), c.run("rm", "-r", "/own/d")
    done = c.attempt("restore", "/own/d/e/f")
    given(b"quota exceeded" in done.stderr, f"the quota did not refuse it: {done.stderr}")
    promise(done.returncode == (74 if c.run("ls", "/own") else 1), f"it exits with {done.returncode}")
