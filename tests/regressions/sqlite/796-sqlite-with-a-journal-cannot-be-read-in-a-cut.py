#!/usr/bin/env python3
"""Reads go on in a region that is cut off.

Instead SQLite gives "disk I/O error" if the database keeps its journal. It then asks with `F_GETLK` whether anyone is writing, which fails.
"""
import sqlite3
from contextlib import closing
from rig import Cluster, promise

JOURNALS = "delete", "truncate", "persist"

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8) as c:
    east, west = c.mount(), c.mount("west")
    for journal in JOURNALS:
        with closing(sqlite3.connect(east / journal, isolation_level=None)) as db:
            db.executescript(f"pragma journal_mode = {journal}; create table t as select 1")
    c.run("sync", "--contents", region="west")
    c.dev("cut", "west")
    for journal in JOURNALS:
        with closing(sqlite3.connect(west / journal)) as db:
            try:
                rows = db.execute("select * from t").fetchall()
            except sqlite3.OperationalError as error:
                rows = error
        promise(rows == [(1,)], f"with journal_mode = {journal}, a query gave: {rows}")
    print("ok")
