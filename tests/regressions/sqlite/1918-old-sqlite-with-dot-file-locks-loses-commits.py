"""Owed (D2, P1): SQLite leaves the same on a mount as on a local disk, and a confirmed commit is never lost.

Instead a mount knows SQLite only by `O_NOFOLLOW`, which versions before 3.31 do not pass. With the `unix-dotfile` VFS one process then misses another's
commit, its own fails and leaves a journal of old pages, and the next reader rolls the confirmed commits back. This SQLite is made to open as those did.
"""

import os
import sqlite3
import subprocess
import sys

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
CLIENT = f"""
import _sqlite3, ctypes as C, os, sqlite3, sys
from sqlite_rig import SET_SYSTEM_CALL, Vfs
library, Open = C.CDLL(getattr(_sqlite3, "__file__", None)), C.CFUNCTYPE(C.c_int, C.c_char_p, C.c_int, C.c_int, use_errno=True)
library.sqlite3_vfs_find.restype = C.POINTER(Vfs)
vfs, real = library.sqlite3_vfs_find(None), Open(("open", C.CDLL(None)))
hook = Open(lambda path, flags, mode: real(path, flags & ~{0 if CONTROL else os.O_NOFOLLOW}, mode))
assert C.CFUNCTYPE(C.c_int, C.POINTER(Vfs), C.c_char_p, Open)(vfs.contents.pointers[SET_SYSTEM_CALL])(vfs, b"open", hook) == 0
db = sqlite3.connect(f"file:{{sys.argv[1]}}?vfs=unix-dotfile", uri=True, isolation_level=None)
for statement in sys.stdin:
    try:
        print(db.execute(statement).fetchall(), flush=True)
    except sqlite3.Error as error:
        print(error, flush=True)
"""


def ask(client, statement):
    print(statement, file=client.stdin, flush=True)
    return client.stdout.readline().strip()


with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    path = c.mount() / "db"
    connect = lambda: subprocess.Popen(
        [sys.executable, "-c", CLIENT, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    given(
        ask(one := connect(), "create table t (n)") == "[]" == ask(two := connect(), "select * from t"),
        "the database cannot be made",
    )
    said = [
        ask(one, "insert into t values (1)"),
        ask(one, "insert into t values (2)"),
        ask(two, "select * from t"),
        ask(two, "insert into t values (3)"),
    ]
    one.communicate(), two.communicate()
    rows = sqlite3.connect(path).execute("select * from t").fetchall()
    promise(
        said == ["[]", "[]", "[(1,), (2,)]", "[]"] and rows == [(1,), (2,), (3,)],
        f"one process's two inserts gave {said[:2]}; the other then saw {said[2]}, and its insert gave {said[3]!r}; the table ends with {rows}",
    )
    print("held")
