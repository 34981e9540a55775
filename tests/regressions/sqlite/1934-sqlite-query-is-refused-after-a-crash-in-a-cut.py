#!/usr/bin/env python3
"""A limit: in a cut, SQLite says "database is locked" beside a dead writer's journal that has changes.

The older version could show rows that were never committed. After the cut the query gives the last commit.
"""

import signal
from contextlib import ExitStack
from rig import Cluster, given, promise, within
from sqlite_rig import end, make, query, writer

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 1) as c, ExitStack() as stack:
    east, west = c.mount(), c.mount("west")
    make(east / "db")
    end(writer(stack, east / "db", "update t set n = 1"), signal.SIGKILL)
    c.run("sync", "--contents", region="west")
    c.dev("cut", "west")
    answer = query(west / "db", "rw")
    promise(answer == "database is locked", f"the query gave {answer}")
    c.dev("heal")
    promise(within(90, lambda: query(west / "db", "rw") != "database is locked"), "it is still locked after the cut")
    promise(query(west / "db", "rw") == 0, "the query does not give the last commit")
    print("ok")
