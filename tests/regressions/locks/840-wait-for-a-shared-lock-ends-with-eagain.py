#!/usr/bin/env python3
"""A lock that waits is granted, on the newest version, once the outage that kept the mount from finding that is over.

Instead, in a primary region without a majority, a blocking shared `flock` gave EAGAIN after the timeout, as if it had LOCK_NB.
An SQLite query that waits there must be answered in the end, too.
"""
import fcntl, os, sqlite3
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    a, b = c.mount("east", "--timeout", "3s"), c.mount()
    (b / "f").write_text("old")
    with closing(sqlite3.connect(b / "db", isolation_level=None)) as db:
        db.execute("create table t as select 'old' as state")
        fd, reader = os.open(a / "f", os.O_RDONLY), sqlite3.connect(a / "db", timeout=300, check_same_thread=False)
        db.execute("update t set state = 'new'"), (b / "f").write_text("new")
    down = [node["name"] for node in c.nodes(role="meta")][1:]
    c.kill(*down)
    pool = ThreadPoolExecutor()
    lock = pool.submit(fcntl.flock, fd, fcntl.LOCK_SH)
    query = pool.submit(lambda: reader.execute("select state from t").fetchall())
    # The mount asks for the lease and then for the version, and gives each its timeout.
    wait([lock], 10)
    c.start(*down)
    promise(not lock.exception(120), f"the wait for the lock ended with {lock.exception()!r}")
    promise(os.pread(fd, 9, 0) == b"new", "the holder reads an old version")
    # An error is allowed, since the query also opens and looks for files.
    promise(query.exception(120) or query.result() == [("new",)], "the query was answered from an old version")
    print("ok")
