#!/usr/bin/env python3
"""Owed (P6): a query never shows a transaction that has not committed.

It did if it took its shared lock in a cut, on a version that a journal undoes, and looked for that journal after the cut.
"""
import signal, sqlite3, threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from rig import Cluster, given, promise, within
from sqlite_rig import before, end, make, query, total, writer

COMMIT = "update t set n = 1"
READERS = [(name, mode) for name in ("stopped", "killed") for mode in ("ro", "rw")]

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 1) as c, ExitStack() as stack:
    east, west = c.mount(), c.mount("west", "--timeout", "10s")
    readers = {}
    for name, mode in READERS:
        path = f"{name}-{mode}"
        make(east / path)
        c.run("sync", "--contents", region="west")
        readers[path] = stack.enter_context(closing(sqlite3.connect(f"file:{west / path}?mode={mode}", uri=True, timeout=0, check_same_thread=False)))
        given(total(readers[path]) == 0, "the first query failed")
        pid = writer(stack, east / path, COMMIT)
        if name == "killed":
            end(pid, signal.SIGKILL)
    c.run("sync", "--contents", region="west")
    c.dev("cut", "west")
    for mode in "ro", "rw":
        given(query(east / f"killed-{mode}", "rw") == 0, "nothing was rolled back")

    # Each reader is either refused its lock, or held up once it has it.
    ready, healed, waiting = threading.Semaphore(0), threading.Event(), {f"{west / path}-journal" for path in readers}
    before("stat", lambda path: path in waiting and (waiting.remove(path), ready.release(), healed.wait()))
    with ThreadPoolExecutor(len(readers)) as pool:
        answers = pool.map(lambda db: (total(db), ready.release())[0], readers.values())
        try:
            given(all(ready.acquire(timeout=60) for _ in readers), "a query hung")
            c.dev("heal")
            given(within(60, lambda: c.attempt("sync", "--contents", region="west").returncode == 0), "the cut did not heal")
            given(within(60, lambda: not any(west.glob("killed-*-journal"))), "a journal stayed")
        finally:
            healed.set()
        answers = dict(zip(readers, answers))
    promise(all(it in (0, "database is locked") for it in answers.values()), f"the queries gave {answers}")
    promise(all(total(readers[f"killed-{mode}"]) == 0 for mode in ("ro", "rw")), "queries fail after the rollback")
    print("ok")
