#!/usr/bin/env python3
"""Owed (M25, E6, M3): the next mount with the same spool saves a waiting stream, even after a kill.

Instead, if the writer has cut even one byte off its end since the last note, the next mount takes the spool for damaged. It saves nothing, and keeps
no unfinished version.

CONTROL=1: the writer cuts nothing off.
"""

import os
import subprocess
import sys
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
BODY = b"a record\n" * 10_000
JOB = f"""
import contextlib, itertools, os, sys, time
input()
os.write(1, b"%08d" % 0 + b"a record\\n" * 10_000)
try:
    os.fsync(1)
except TimeoutError:
    print("waits", file=sys.stderr, flush=True)
with contextlib.suppress(OSError):
    for count in itertools.count(1):
        os.fstat(1) if {CONTROL} else os.ftruncate(1, 90_008 - count)
        time.sleep(0.02)
"""

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    (spool := c.root / "spool").mkdir()
    mount = c.mount("west", "--spool", spool, "--timeout", "6s")
    with open(mount / "out", "wb") as out:
        job = subprocess.Popen([sys.executable, "-c", JOB], stdin=subprocess.PIPE, stdout=out, stderr=subprocess.PIPE)
    try:
        c.dev("cut", "west")
        given(
            within(20, lambda: c.attempt("--timeout", "2s", "mkdir", "/d", region="west").returncode == 69),
            "the cut was not noticed",
        )
        job.stdin.write(b"\n"), job.stdin.flush()
        given(job.stderr.readline() == b"waits\n", "the stream does not wait")
        given(within(10, lambda: any(spool.glob("*.note"))), "the stream has no note")
        time.sleep(3)
        c.mounts[mount].kill(), c.mounts[mount].wait()
    finally:
        job.kill()
    c.dev("heal")
    second = c.mount("west", "--spool", spool)
    is_refused = lambda: "cannot save" in open(f"{second}.log").read()
    given(within(40, lambda: is_refused() or not any(spool.glob("tidewater-pending-*"))), "the stream still waits")
    is_saved = within(10, lambda: c.attempt("cat", "/out").stdout[8:].startswith(BODY[:80_000]))
    promise(
        is_saved,
        f"of {8 + len(BODY)} bytes, {len(c.attempt('cat', '/out').stdout)} are saved and {len(c.attempt('cat', '--unfinished', '/out').stdout)} are "
        f"an unfinished version. The spool has {[it.name for it in spool.iterdir()]}, and the log says:\n{open(f'{second}.log').read()}",
    )
    print("held")
