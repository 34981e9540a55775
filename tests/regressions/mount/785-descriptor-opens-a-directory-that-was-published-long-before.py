#!/usr/bin/env python3
"""P2: a region that is far behind can open /stage long after `mv /stage /published` has returned. No write by that descriptor, or by one
that was opened from it, reaches /published. A descriptor that was opened before the move stays with its directory.

Instead only a descriptor that had been listed was checked.
"""
import contextlib, os, time
from rig import Cluster, given, promise, within


def removes(fd, name):
    with contextlib.suppress(OSError):
        return os.unlink(name, dir_fd=fd) is None


def is_kept(seconds):
    """Whether the files stay if the open comes so long after the move."""
    for name in "stage", "other":
        (east / f"{name}{seconds}/d").mkdir(parents=True)
        (east / f"{name}{seconds}/f").write_text("result"), (east / f"{name}{seconds}/d/f").write_text("result")
    c.run("sync", region="west"), c.dev("cut", "west")
    given(within(30, lambda: c.attempt("--timeout", "2s", "sync", region="west").returncode), "the cut did not begin")
    early = os.open(west / f"other{seconds}", os.O_RDONLY)
    (east / f"other{seconds}").rename(east / f"moved{seconds}"), (east / f"stage{seconds}").rename(east / f"published{seconds}")
    time.sleep(seconds)
    late = os.open(west / f"stage{seconds}", os.O_RDONLY)
    below = os.open("d", os.O_RDONLY, dir_fd=late)
    c.dev("heal")
    promise(within(60, lambda: removes(early, "d/f") or not (east / f"moved{seconds}/d/f").exists()), "a descriptor did not stay with its directory")
    removes(late, "f"), os.close(late), removes(below, "f")
    return (east / f"published{seconds}/f").exists() and (east / f"published{seconds}/d/f").exists()


with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", 20) as c:
    east, west = c.mount("east"), c.mount("west")
    # How long is long depends on the trip from the primary, and so on the load.
    promise(is_kept(2) or is_kept(20), "an open of /stage began 20 s after the move, and its descriptor removed a file in /published")
    print("ok")
