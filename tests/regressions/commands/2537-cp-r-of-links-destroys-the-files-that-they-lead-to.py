"""Owed (V4, P1): a copy does not harm its original. If a tree has symbolic links to the files of another, and is copied onto that, coreutils' `cp -r` says
"are the same file" for each of those, and leaves it.

Instead `tidewater cp -r` replaces each file by a link to itself, and exits with 0. No name has the bytes any more. The control copies to another directory.
"""

import os

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    c.run("mkdir", "/data", "/work")
    c.run("put", "-", "/data/input", data=b"the only copy")
    c.run("ln", "-s", "../data/input", "/work/input")
    c.run("put", "-", "/work/output", data=b"result")
    copied = c.attempt("cp", "-r", "/work", "/other" if CONTROL else "/data")
    read = c.attempt("cat", "/data/input")
    given(read.returncode in (0, 1), "the read had no answer")
    promise(
        read.stdout == b"the only copy",
        f"`cp -r` exited with {copied.returncode}, and then: {read.stderr.decode().strip()}",
    )
