#!/usr/bin/env python3
"""The documents say that a small SQLite database works. A read-only connection sees each commit, whoever else has the file open.

Instead its queries fail for as long as another process on that mount has a read-only connection that has made no query yet.
"""
import sqlite3, subprocess, sys
from contextlib import closing
from rig import Cluster, promise

IDLE = "import sqlite3, sys; db = sqlite3.connect(sys.argv[1], uri=True); print(flush=True); input()"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    a, b = c.mount(), c.mount()
    with closing(sqlite3.connect(b / "db", isolation_level=None)) as writer:
        writer.execute("create table t as select 'old' as state")
        idle = subprocess.Popen([sys.executable, "-c", IDLE, f"file:{a}/db?mode=ro"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        idle.stdout.readline()
        reader = sqlite3.connect(f"file:{a}/db?mode=ro", uri=True)
        reader.execute("select state from t").fetchall(), writer.execute("update t set state = 'new'")
    try:
        answer = reader.execute("select state from t").fetchall()
    except sqlite3.Error as error:
        answer = error
    idle.communicate(b"\n")
    promise(answer == [("new",)], f"after the commit of 'new' the query gave {answer!r}")
    print("ok")
