#!/usr/bin/env python3
"""Owed (P6): in a cut, a query never shows a transaction that has not committed, or a part of one.

SQLite trusts the database if `F_GETLK` reports a writer. Here each database has a journal that undoes some of it, so none may be reported.
"""
import fcntl, shutil, signal, sqlite3
from contextlib import ExitStack, closing
from rig import Cluster, given, promise
from sqlite_rig import end, make, query, total, writer

COMMIT, SPILL = "update t set n = 1", "pragma cache_size = 20; begin; update t set n = 1"
NAMES = "stopped", "killed", "exited", "locked", "main", "attached", "own"

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c, ExitStack() as stack:
    east, west = c.mount(), c.mount("west", "--timeout", "10s")
    for name in NAMES:
        make(east / name)
    writer(stack, east / "stopped", COMMIT)
    writer(stack, east / "main", f"attach '{east}/attached' as a; begin; {COMMIT}; update a.t set n = 1; commit")
    for name in "killed", "locked":
        end(writer(stack, east / name, COMMIT), signal.SIGKILL)
    # An exit saves half a transaction, and then the journal.
    end(writer(stack, east / "exited", SPILL), signal.SIGCONT)
    for suffix in "", "-journal":
        shutil.copyfile(east / f"killed{suffix}", east / f"copied{suffix}")
    fcntl.lockf(stack.enter_context(open(east / "locked", "r+b")), fcntl.LOCK_EX)

    # A writer in the region that will be cut off. What it cannot save stays in its draft.
    c.run("sync", "--contents", region="west")
    own = stack.enter_context(closing(sqlite3.connect(west / "own", isolation_level=None, timeout=0)))
    own.executescript(SPILL)
    c.run("sync", "--contents", region="west")
    c.dev("cut", "west")
    try:
        own.execute("commit")
        given(False, "a commit succeeded in the cut")
    except sqlite3.OperationalError:
        answers = {"own connection": total(own)}
    answers |= {f"{name}, {mode}": query(west / name, mode) for name in (*NAMES, "copied") for mode in ("ro", "rw")}
    wrong = {name: it for name, it in answers.items() if it != 0 and not isinstance(it, str)}
    print(answers)
    promise(not wrong, f"rows that were not committed: {wrong}")
    print("ok")
