#!/usr/bin/env python3
"""Owed (P6): a query never shows a transaction that has not committed.

A process's second connection reads under the first one's lock, and the mount hears of no other. It showed such rows when
the mount tried granting that lock, in a cut, beside a journal that undoes something.
"""

import signal
import sqlite3
from contextlib import ExitStack, closing

from rig import Cluster, given, promise, within
from sqlite_rig import end, make, query, total, writer

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 1) as c, ExitStack() as stack:
    east, west = c.mount(), c.mount("west")
    connect = lambda: stack.enter_context(closing(sqlite3.connect(f"file:{west}/db?mode=ro", uri=True, timeout=0)))
    make(east / "db"), end(writer(stack, east / "db", "update t set n = 1"), signal.SIGKILL)
    c.run("sync", "--contents", region="west"), c.dev("cut", "west")
    first = connect()
    first.execute("begin")
    answers, second = [total(first)], connect()
    given(query(east / "db", "rw") == 0, "nothing was rolled back")
    c.dev("heal")
    given(within(60, lambda: not (west / "db-journal").exists()), "the journal stayed")
    answers.append(total(second))
    promise(all(it in (0, "database is locked") for it in answers), f"the queries gave {answers}")
