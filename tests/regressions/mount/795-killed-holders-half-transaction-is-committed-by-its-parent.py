#!/usr/bin/env python3
"""A process that is killed in an SQLite transaction leaves nothing of it, as on a local disk.

Instead the pages that it had spilled stay in the draft that it shares with its parent. Its journal was never saved, or has
been rolled back on another mount. So the parent's connection reads half a transaction, and its next commit saves that.
"""
import sqlite3, subprocess, sys
from contextlib import closing
from rig import Cluster, promise

FILL = "create table t as with recursive c(i) as (select 1 union all select i + 1 from c where i < 50) select 0 as n, zeroblob(3000) from c"
DIE = """import os, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.executescript(f"pragma synchronous = {sys.argv[2]}; pragma cache_size = 5; begin; {sys.argv[3]}")
os.kill(os.getpid(), 9)"""


def ask(db, query):
    try:
        return db.execute(query).fetchall()
    except sqlite3.DatabaseError as error:
        return error


with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    a, b = c.mount(), c.mount()
    connect = lambda path: closing(sqlite3.connect(path, isolation_level=None, timeout=60))
    for name, synchronous in ("unsynced", "off"), ("rolled-back", "full"):
        with connect(a / name) as db:
            db.execute(FILL)
            subprocess.run([sys.executable, "-c", DIE, a / name, synchronous, "update t set n = 1"])
            with connect(b / name) as other:
                promise(ask(other, "select sum(n) from t") == [(0,)], f"{name}: another mount sees the transaction")
            promise((seen := ask(db, "select sum(n) from t")) == [(0,)], f"{name}: the parent sees {seen} of 50 updates")
            db.execute("create table later (n)")
        with connect(b / name) as db:
            promise((seen := ask(db, "select sum(n) from t")) == [(0,)], f"{name}: {seen} of 50 updates were saved")

    with connect(a / "new") as db:
        subprocess.run([sys.executable, "-c", DIE, a / "new", "off", FILL])
        promise((seen := ask(db, "select name from sqlite_master")) == [], f"a new database has {seen}")
        db.execute("create table later (n)")
    with connect(b / "new") as db:
        promise((seen := ask(db, "pragma integrity_check")) == [("ok",)], f"a new database has {seen}")
    print("ok")
