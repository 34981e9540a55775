#!/usr/bin/env python3
"""Owed (W2, M11): open files that do not fit in a quota are refused by `write`, and those that fit are not.

Instead, room that only the replacing of one file can make was promised to other files, which heard of that at their close.
"""

import errno
import os

from rig import Cluster, given, promise

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    for top, names in {"one": ["model"], "sum": ["model"], "both": ["x/model", "y/model"]}.items():
        c.run("mkdir", "-p", f"/{top}/x", f"/{top}/y")
        c.run("quota", "set", f"/{top}", "--bytes", 400_000 * len(names) + 200_000)
        for name in names * 2:
            c.run("put", "--replace", "-", f"/{top}/{name}", data=os.urandom(400_000))
    c.run("sync", region="west")
    mount = c.mount("west")

    def refused(top, sizes):
        """Opens all the files, then writes them, and closes them last to first."""
        files = {name: os.open(mount / top / name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) for name in sizes}
        first = {}
        calls = [("write", it, lambda it: os.write(files[it], bytes(sizes[it]))) for it in sizes]
        for what, name, call in calls + [("close", it, lambda it: os.close(files[it])) for it in reversed(sizes)]:
            try:
                call(name)
            except OSError as error:
                given(error.errno == errno.EDQUOT, error)
                first.setdefault(name, what)
        return first

    found = [
        refused("one", {"model": 1000, "a": 150_000, "b": 150_000}),
        refused("sum", {"model": 210_000, "result": 210_000}),
        refused("both", {"x/model": 240_000, "y/model": 240_000}),
    ]
    promise(found == [{"b": "write"}, {"result": "write"}, {}], found)
