#!/usr/bin/env python3
"""Owed (X12): "The past is also closed by what is closed now." Once its owner has closed a file or a directory, another
user cannot read it with `--at`.

Instead: if it was ever brought back by `restore`, `chmod` closes nothing. The other user reads the very bytes that the
closed file has now, by its present path, for the whole retention period.
"""

import os

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    for name, who in ("alice", "1001:1001"), ("bob", "1002:1002"):
        c.run("issue", c.dir, f"user:{who}", c.root / name)
    alice = lambda *args, **more: c.run("--cluster", c.root / "alice", *args, **more)
    bob = lambda *args: c.attempt("--cluster", c.root / "bob", *args).stdout

    os.umask(0o022)
    paths = ["/a/removed", "/a/replaced", "/a/dir/file"]
    alice("mkdir", "-p", "/a/dir")
    for path in paths:
        alice("put", "-", path, data=b"secret")
    alice("mkdir", "/mark")
    then = c.json("stat", "/mark")["ctime"]
    given(
        within(20, lambda: all(bob("cat", "--at", then, it) == b"secret" for it in paths)),
        "he cannot read what is open",
    )

    if not os.environ.get("CONTROL"):
        alice("rm", "/a/removed"), alice("rm", "-r", "/a/dir")
        alice("put", "-", "/a/new", data=b"a mistake"), alice("mv", "/a/new", "/a/replaced")
        alice("restore", "/a/removed", "/a/replaced", "/a/dir")
    alice("chmod", "600", "/a/removed", "/a/replaced"), alice("chmod", "700", "/a/dir")
    given(
        all(alice("cat", it) == b"secret" and bob("cat", it) == b"" for it in paths),
        "they are not there, or not closed",
    )

    read = [it for it in paths if bob("cat", "--at", then, it) == b"secret"]
    promise(not read, f"with --at another user reads {read}, which are closed to him now")
