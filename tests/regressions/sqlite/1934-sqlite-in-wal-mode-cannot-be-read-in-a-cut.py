"""P5a: a region that is cut off goes on reading what had reached it. limits.md lets a query fail only with "database is locked",
and only after a writer that had died or was at work.

A database in WAL mode was closed in good order, and has reached west. While west is cut off, its only reader gets
"unable to open database file", with `mode=ro` too.

CONTROL=1 uses a rollback journal, in the same cut.
"""

import contextlib
import os
import sqlite3

from rig import Cluster, given, promise, within


def query(path):
    try:
        with contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as db:
            return db.execute("select x from t").fetchall()
    except sqlite3.Error as error:
        return error.sqlite_errorname


with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16) as c:
    east, west = c.mount("east"), c.mount("west")
    for name in "closed", "read-before":
        with contextlib.closing(sqlite3.connect(east / name, isolation_level=None)) as db:
            db.execute("pragma journal_mode = " + ("delete" if os.environ.get("CONTROL") else "wal"))
            db.execute("create table t as select 7 as x")
    c.run("sync", region="west")
    given(query(west / "read-before") == [(7,)], "west cannot read before the cut")
    c.run("sync", "--contents", region="west")
    c.dev("cut", "west")
    given(
        within(60, lambda: c.attempt("mkdir", "/probe", region="west").returncode == 69), "west did not notice the cut"
    )
    got = {name: query(west / name) for name in ("closed", "read-before")}
    given(got["read-before"] == [(7,)], f"not even one that has its log and index can be read: {got}")
    promise(all(rows == [(7,)] for rows in got.values()), f"queries in the cut-off region gave {got}")
