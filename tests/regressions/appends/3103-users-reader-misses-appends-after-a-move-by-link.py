#!/usr/bin/env python3
"""Owed (M7, M23): a reader follows appends, whatever becomes of the name.

Instead, on a mount with a user's credential, it never saw another line after a move by `link` and `unlink`.
CONTROL=1: the move is a `rename`.
"""

import os

from rig import Cluster, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1002:1002", c.root / "user.toml")
    roots, users = c.mount(), c.mount("east", "--cluster", c.root / "user.toml")
    readers = {}
    for directory, mode in ("closed", 0o700), ("open", 0o755):
        (roots / directory).mkdir(mode)
        (roots / "log").write_bytes(b"one\n")
        readers[directory] = os.open(users / "log", os.O_RDONLY)
        if os.environ.get("CONTROL"):
            os.rename(roots / "log", roots / directory / "log")
        else:
            os.link(roots / "log", roots / directory / "log"), os.unlink(roots / "log")
        with open(roots / directory / "log", "ab") as log:
            log.write(b"two\n")
    promise(within(20, lambda: os.pread(readers["open"], 99, 0) == b"one\ntwo\n"), "the second line never came")
    promise(os.pread(readers["closed"], 99, 0) == b"one\n", "a user has followed a file into a closed directory")
    print("held")
