"""After a restore from a backup, a purged file stays listed, and can never be read, if a copy still has its first bytes.

Owed: O15, the pass "gives each listed file its record back, or removes the name of one that was purged"; operations.md, "A file
that was removed in the lost time, and purged after its retention, is removed again". The pass asks the disks only for a file's
first span. A copy keeps that one, so the name stays, though all that was appended after the copy is erased.
"""

import os
import time

import fsspec
from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 8, "--retention", "1s") as c:
    voters = [node["name"] for node in c.nodes(role="meta")]
    first, more = os.urandom(50_000), os.urandom(500_000)
    c.run("put", "-", "/log", data=first)
    if not CONTROL:
        c.run("cp", "/log", "/log.yesterday")
    with fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml")).open("/log", "ab") as log:
        log.write(more)
    used = lambda: int(c.run("df").split(b"\n")[1].split()[2])
    given(within(20, lambda: used() > 3 * len(more)), "df does not show the log")

    c.kill(*voters)
    for node in voters:
        c.back_up(node)
    c.start(*voters)
    c.run("rm", "/log")
    time.sleep(10)
    given(within(30, lambda: used() < len(more)), "the log was not erased")

    c.kill(*voters)
    for node in voters:
        c.restore(node)
    c.start(*voters)
    given(within(30, lambda: c.attempt("admin", "vouch", "--accept-loss", *voters).returncode == 0), "cannot vouch")

    is_gone = within(45, lambda: c.attempt("stat", "/log").returncode == 1)
    read = c.attempt("cat", "--timeout", "5s", "/log")
    promise(
        is_gone or read.stdout == first + more,
        f"/log is still listed, cat exits with {read.returncode}, and status says: {c.run('status').decode().splitlines()[0]}",
    )
