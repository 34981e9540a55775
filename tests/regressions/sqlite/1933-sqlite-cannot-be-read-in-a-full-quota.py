"""Owed (W2): only a write that does not fit is refused, nothing of it is saved, and reading always works.

Instead, after SQLite's commit has been refused for a quota, no query of that database works: the rollback of its journal is refused too.
"""

import os
import sqlite3
from contextlib import closing

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"


def ask(path, statement):
    try:
        with closing(sqlite3.connect(path, isolation_level=None)) as db:
            return db.execute(statement).fetchall()
    except sqlite3.Error as error:
        return str(error)


with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", 1_000_000)
    path = c.mount() / "q/db"
    given(ask(path, "create table t as select randomblob(600000) as b") == [], "the first commit failed")
    if not CONTROL:
        given(ask(path, "insert into t values (randomblob(600000))") != [], "it fitted")
    count = lambda: ask(path, "select count(*) from t")
    promise(
        within(20, lambda: count() == [(1,)]),
        f"20 s after a refused commit, a query gives {count()!r}, and the directory has {os.listdir(path.parent)}",
    )
    print("held")
