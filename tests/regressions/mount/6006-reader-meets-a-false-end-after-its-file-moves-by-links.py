"""Owed (M23, M10, V6): a reader sees appends within a second, goes on under the new name after `link` and `unlink`, and never
meets a false end of file.

A reader has a log open. Another mount moves the log 20 times by `link` and `unlink`, as maildir does, and appends a line. Three
seconds later the reader reads until the end, and lacks that line.

CONTROL=1 moves it by `rename`.
"""

import os
import time

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 4) as c:
    here, there = c.mount(), c.mount()
    moves = 20
    (there / "0").write_bytes(b"first\n")
    with open(here / "0", "rb", buffering=0) as reader:
        for turn in range(moves):
            old, new = there / str(turn), there / str(turn + 1)
            if os.environ.get("CONTROL"):
                old.rename(new)
            else:
                os.link(old, new)
                old.unlink()
        with open(there / str(moves), "ab") as writer:
            writer.write(b"second\n")
        time.sleep(3)
        seen = b"".join(iter(lambda: reader.read(4096), b""))
        promise(seen == b"first\nsecond\n", f"3 s after the append, the reader's file ends after {seen}")
    print("the promise holds")
