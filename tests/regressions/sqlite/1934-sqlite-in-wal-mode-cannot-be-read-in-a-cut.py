"""A limit: in a cut, SQLite cannot open a database in WAL mode that has no log beside it, as on a read-only disk.

One that has its log and index can be read.
"""

import contextlib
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
            db.execute("pragma journal_mode = wal")
            db.execute("create table t as select 7 as x")
    c.run("sync", region="west")
    given(query(west / "read-before") == [(7,)], "west cannot read before the cut")
    c.run("sync", "--contents", region="west")
    c.dev("cut", "west")
    given(
        within(60, lambda: c.attempt("mkdir", "/probe", region="west").returncode == 69), "west did not notice the cut"
    )
    got = {name: query(west / name) for name in ("closed", "read-before")}
    promise(got == {"closed": "SQLITE_CANTOPEN", "read-before": [(7,)]}, f"queries in the cut-off region gave {got}")
