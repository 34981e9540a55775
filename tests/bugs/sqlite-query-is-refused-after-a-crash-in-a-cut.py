#!/usr/bin/env python3
"""Owed (P5a): reads go on in a region that is cut off. With no writer alive, a query gives the last commit.

Instead it is refused if a writer had saved the database, and was killed before it removed the journal.
"""
import signal
from contextlib import ExitStack
from rig import Cluster, promise
from sqlite_rig import end, make, query, writer

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 1) as c, ExitStack() as stack:
    east, west = c.mount(), c.mount("west")
    make(east / "db")
    end(writer(stack, east / "db", "update t set n = 1"), signal.SIGKILL)
    c.run("sync", "--contents", region="west")
    c.dev("cut", "west")
    answer = query(west / "db", "rw")
    promise(answer == 0, f"the query gave {answer}")
    print("ok")
