"""Owed (O1: "a scrub mends rot"; T3: `check --contents` finds every damaged block; P1): rot that strikes one disk at a time, with whole
scrubs, `wait-healthy` and a clean `check --contents` in between, loses nothing.

Instead: a running node finds packed blocks by its index in memory, so no scrub reads a segment's table. Rot there is neither mended nor
reported, and adds up over a span's disks for as long as their nodes run. At the next power cut all those blocks are gone at once.

CONTROL=1 puts the same rot into the first block's bytes, and not into the table.
"""

import os
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
TABLE_BYTES = 65536


def scrub(disk):
    """Waits until the disk has noted scrubs for three periods, so that each of its volumes has had a whole one."""
    began = time.time()
    noted = lambda: max((it.stat().st_mtime for it in disk.glob("scrub*") if "." not in it.name), default=0)
    given(within(30, lambda: noted() > began + 6), "no scrub was noted")


# Needs a real disk, since a scrub reads from one otherwise than from memory.
with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4, "--scrub-period", "2s") as c:
    files = {f"/f{n}": os.urandom(5000) for n in range(12)}
    for path, data in files.items():
        c.run("put", "-", path, data=data)
    names = [it["name"] for it in c.nodes(role="storage")]
    for name in names:
        disk = c.dir / "data" / name / "disk-1"
        with open(min((disk / "packs").iterdir()), "r+b") as segment:
            segment.seek(TABLE_BYTES if CONTROL else 0)
            segment.write(os.urandom(512))  # One sector.
        scrub(disk)
        c.run("admin", "wait-healthy")
        given(
            within(20, lambda: c.attempt("check", "--contents").returncode == 0), "the rot is reported, and not mended"
        )
    print(c.run("status").decode().strip())

    c.power_off(*names)
    c.start(*names)
    given(
        within(30, lambda: c.attempt("cat", "/f11", "--timeout", "2s").stdout == files["/f11"]), "nothing can be read"
    )
    lost = lambda: [path for path, data in files.items() if c.attempt("cat", path, "--timeout", "1s").stdout != data]
    within(15, lambda: not lost())
    gone = lost()
    promise(
        not gone,
        f"{len(gone)} of 12 files are lost after a restart: {' '.join(c.run('status').decode().split())[:200]}",
    )
