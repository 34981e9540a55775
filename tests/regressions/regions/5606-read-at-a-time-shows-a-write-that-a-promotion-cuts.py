"""Owed (F4): a promotion keeps all that a surviving region has shown.

So a read with `--at` a time beyond the region's tide mark must not show a write that the promotion then cuts. Here one of the
west's two replica sets is down, which holds the tide mark back, while the other takes new files. CONTROL=1 leaves both up.
"""

import os
import time
from datetime import UTC, datetime

from rig import Cluster, given, promise, within

SHAPE = "--regions", 2, "--meta-nodes", 2, "--replicas", 1, "--storage-nodes", 0, "--shards", 2, "--rtt", 10

with Cluster(*SHAPE) as c:
    c.run("sync", region="west")
    if not os.environ.get("CONTROL"):
        c.kill("west-meta-2")
    c.run("put", "-", "/file", data=b"new")
    time.sleep(1)
    then = datetime.now(UTC).isoformat()
    time.sleep(1)
    was_shown = c.attempt("cat", "--at", then, "/file", "--timeout", "5s", region="west").stdout == b"new"
    c.kill("east-meta-1", "east-meta-2")
    if not os.environ.get("CONTROL"):
        c.start("west-meta-2")
    promote = lambda: c.attempt(
        "admin", "promote", "west", "--lost", "east", "--switched-off=east", "--yes", region="west"
    )
    given(within(120, lambda: promote().returncode == 0), "no promotion")
    is_kept = c.attempt("cat", "/file", region="west").stdout == b"new"
    print(f"shown: {was_shown}, kept: {is_kept}")
    promise(is_kept or not was_shown, "the west has shown a file, and has lost it by its promotion")
