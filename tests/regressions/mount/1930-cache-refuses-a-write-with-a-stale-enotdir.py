"""Owed (E3, M27; `mount --help`: with `--cache`, reads go by old names and "writes never do"): a no to a write is the primary's.

Instead a create in a directory gets ENOTDIR for as long as the cache's time, if the mount has seen a file under that name before.
"""

import os

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 4) as c:
    cached = c.mount("east", *[] if CONTROL else ["--cache", "60s"])
    c.run("put", "-", "/out"), cached.stat(), (cached / "out").stat()
    c.run("rm", "/out"), c.run("mkdir", "/out")
    try:
        (cached / "out/result").write_text("42")
    except OSError as error:
        promise(False, f"a create in a directory gave {error.strerror!r}")
    print("held")
