#!/usr/bin/env python3
"""Owed (P5a): a query in a cut gives the last commit.

Instead: it is refused, if a writer had saved the database, and was killed before it removed the journal.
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
    given(answer in (0, "database is locked"), f"the query gave {answer}")
    c.dev("heal")
    given(within(90, lambda: query(west / "db", "rw") != "database is locked"), "it is still locked after the cut")
    given(query(west / "db", "rw") == 0, "the query does not give the last commit")
    promise(answer == 0, f"the query in the cut gave {answer}")
    print("ok")
