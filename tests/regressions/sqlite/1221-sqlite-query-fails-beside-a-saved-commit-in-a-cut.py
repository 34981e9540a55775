#!/usr/bin/env python3
"""Reads go on in a region that is cut off. Beside a writer, a query gives the last commit or "database is locked".

It failed if the cut came after the writer had saved the database, and before it had removed the journal.
"""
from contextlib import ExitStack
from rig import Cluster, promise
from sqlite_rig import make, query, writer

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 1) as c, ExitStack() as stack:
    east, west = c.mount(), c.mount("west")
    make(east / "db")
    writer(stack, east / "db", "update t set n = 1")
    c.run("sync", "--contents", region="west")
    c.dev("cut", "west")
    answers = {mode: query(west / "db", mode) for mode in ("ro", "rw")}
    promise(all(answer in (0, "database is locked") for answer in answers.values()), f"the queries gave {answers}")
    print("ok")
