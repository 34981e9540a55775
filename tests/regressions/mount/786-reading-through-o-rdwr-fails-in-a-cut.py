#!/usr/bin/env python3
"""P5: reads go on in a cut, also for programs that open a file with O_RDWR only to read it.

The path of such an open cannot be checked then. So once the cut has healed, a write through it must not reach a directory that had been moved before the open.
"""
import contextlib, fcntl, os, sqlite3
from rig import Cluster, given, promise, within

with Cluster("--regions", 2, "--meta-nodes", 3, "--storage-nodes", 3, "--shards", 4, "--rtt", 60) as c:
    east, west = c.mount("east"), c.mount("west")
    for name in "kept", "stage":
        (east / name).mkdir(), (east / name / "f").write_text("result")
    with contextlib.closing(sqlite3.connect(east / "kept/db", isolation_level=None)) as db:
        db.execute("create table t as select 1")
    c.run("sync", "--contents", region="west")
    c.dev("cut", "west")
    (east / "stage").rename(east / "published")
    try:
        kept, moved = (os.open(west / name / "f", os.O_RDWR) for name in ("kept", "stage"))
        fcntl.lockf(reader := os.open(west / "kept/f", os.O_RDONLY), fcntl.LOCK_SH, 1, 1 << 30)
        promise(os.pread(kept, 9, 0) == os.pread(moved, 9, 0) == b"result", "wrong bytes")
        os.close(reader)
        with contextlib.closing(sqlite3.connect(west / "kept/db")) as db:
            promise(db.execute("select * from t").fetchall() == [(1,)], "wrong rows")
    except (OSError, sqlite3.Error) as error:
        promise(False, f"reading in a cut: {error!r}")

    c.dev("heal")
    given(within(60, lambda: c.attempt("mkdir", "-p", "/healed", region="west").returncode == 0), "the cut did not heal")
    with contextlib.suppress(OSError):
        os.write(moved, b"RES")
    with contextlib.suppress(OSError):
        os.close(moved)
    promise(c.run("cat", "/published/f") == b"result", "an open of /stage/f changed /published/f")

    def write():
        with contextlib.suppress(OSError):
            return os.pwrite(kept, b"RES", 0)
    promise(within(20, write), "a file that was opened in the cut cannot be written after it")
    os.close(kept)
    promise(c.run("cat", "/kept/f") == b"RESult", "the write was not saved")
    print("ok")
