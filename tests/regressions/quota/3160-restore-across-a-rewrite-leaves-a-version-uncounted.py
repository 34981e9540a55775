"""Owed (W1, W3): a replaced version counts with its length until it is purged, unless it is the version before an update in place.

Instead, if a restore brings back such a version after a whole rewrite, the version that it replaces takes over its discount.

With CONTROL=1 there is no restore, but another rewrite.
"""

import os

from rig import Cluster, given, promise, within

SIZE = 96 << 20

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    rewrite = lambda: c.run("put", "--replace", "-", "/q/db", data=os.urandom(1 << 20) * 96)
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", 10 * SIZE), rewrite()
    first = c.json("history", "/q/db")[0]["time"]
    with open(c.mount() / "q/db", "r+b") as db:
        db.write(b"update")
    rewrite()
    rewrite() if os.environ.get("CONTROL") == "1" else c.run("restore", "--at", first, "/q/db")
    counted = lambda key: c.json("quota", "list")[0][key]
    before = counted("history_bytes")
    given(before > SIZE, "the history leaves nothing to purge")
    # This write takes the room of all versions but the last earlier one, whatever those count for.
    c.run("quota", "set", "/q", "--bytes", counted("bytes")), c.run("put", "-", "/q/other", data=bytes(before - SIZE))
    given(within(30, lambda: counted("history_bytes") <= SIZE), "nothing was purged")
    promise((left := counted("history_bytes")) >= SIZE, f"a version of {SIZE} bytes counts with {left}")
