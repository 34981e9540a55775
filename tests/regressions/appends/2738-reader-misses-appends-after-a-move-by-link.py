"""Owed (M7, M23, M10): a reader follows appends, whatever becomes of the name, and gets no false end of the file.

Instead, after a move by `link` and `unlink` the log's writer goes on under the new name, and its readers never see another line. They get no error.

CONTROL=1: the move is a `rename`.
"""

import os

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    here, there = c.mount(), c.mount()
    with open(here / "log", "ab", buffering=0) as log:
        log.write(b"one\n"), os.fsync(log)
        reader = os.open(there / "log", os.O_RDONLY)
        if os.environ.get("CONTROL") == "1":
            os.rename(here / "log", here / "log.1")
        else:
            os.link(here / "log", here / "log.1"), os.unlink(here / "log")
        log.write(b"two\n")
    given(c.run("cat", "/log.1") == b"one\ntwo\n", "the writer did not go on")
    has_followed = within(10, lambda: os.pread(reader, 99, 0) == b"one\ntwo\n")
    promise(has_followed, f"10 s after the second line was saved, the reader finds only {os.pread(reader, 99, 0)}")
    print("held")
