"""Owed (L3, P3): SQLite never calls a sound database malformed.

Instead: a mount is paused just after a reader's lock, until the lock has lapsed and the version has been replaced and purged.
The next read gives EIO, which SQLite reports as SQLITE_CORRUPT.

CONTROL=1: the mount is not paused.
"""

import os
import signal
import sqlite3
import subprocess
import sys
from subprocess import PIPE

from rig import Cluster, given, promise, within

READER = """
import os, signal, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.execute("begin"), db.execute("select * from sqlite_master").fetchall()
os.kill(int(sys.argv[2]), int(sys.argv[3])), print(flush=True), input()
try:
    print(len(db.execute("select * from t").fetchall()))
except sqlite3.Error as error:
    print(error)
"""
CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2, "--retention", "2s") as c:
    here, there = c.mount(), c.mount()
    db = sqlite3.connect(there / "db", isolation_level=None, timeout=120)
    db.execute("create table t as select randomblob(20000000)")
    command = [
        sys.executable,
        "-c",
        READER,
        here / "db",
        str(c.mounts[here].pid),
        str(0 if CONTROL else int(signal.SIGSTOP)),
    ]
    reader = subprocess.Popen(command, stdin=PIPE, stdout=PIPE, bufsize=0)
    given(reader.stdout.readline(), "the reader could not begin")
    if not CONTROL:
        db.execute("pragma journal_mode = off").fetchall()
        db.execute("delete from t"), db.execute("vacuum"), db.close()
        within(40, lambda: c.json("df")[0]["used_bytes"] < 5_000_000)
        c.mounts[here].send_signal(signal.SIGCONT)
    said = reader.communicate(b"\n")[0].decode().strip()
    promise(said in ("1", "disk I/O error"), f"SQLite said: {said}")
    print("held:", said)
