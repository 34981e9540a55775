#!/usr/bin/env python3
"""Reads go on in a region that is cut off. Beside a writer, a query gives the last commit or "database is locked".

Instead SQLite takes the journal of a living writer in another region for a dead one's, tries to roll it back, and fails.
"""
import sqlite3
from contextlib import closing
from rig import Cluster, promise

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8) as c:
    east, west = c.mount(), c.mount("west")
    with closing(sqlite3.connect(east / "db", isolation_level=None)) as writer:
        # The insert overflows the cache, so the journal is synced long before the commit.
        writer.executescript("create table t as select 1; pragma cache_size = 20; begin; insert into t values (randomblob(200000))")
        c.run("sync", "--contents", region="west")
        c.dev("cut", "west")
        answers = {}
        for mode in "ro", "rw":
            with closing(sqlite3.connect(f"file:{west}/db?mode={mode}", uri=True, timeout=0)) as reader:
                try:
                    answers[mode] = reader.execute("select * from t").fetchall()
                except sqlite3.OperationalError as error:
                    answers[mode] = str(error)
    promise(all(answer in ([(1,)], "database is locked") for answer in answers.values()), f"the queries gave {answers}")
    print("ok")
