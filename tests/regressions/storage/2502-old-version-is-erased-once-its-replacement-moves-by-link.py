"""Owed (H3): a replaced version is kept, beyond the retention period, until its replacement and what was appended to it are in a second region.

The west's storage is down. A file that both regions hold is replaced by a copy, which is then moved by `ln` and `rm`. Once the retention
has passed the old version is erased, though its replacement lives on in the east alone. The loss of the east's disks would now take both.

CONTROL=1 moves the file with `mv`.
"""

import os

from rig import Cluster, given, promise, within

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10, "--retention", "2s") as c:
    old, new = os.urandom(50_000), os.urandom(100_000)
    c.run("put", "-", "/model", data=old), c.run("sync", "--contents", "/model")
    c.kill(*(it["name"] for it in c.nodes() if it["name"].startswith("west-stor")))
    c.run("put", "-", "/scratch", data=new), c.run("cp", "/scratch", "/model")
    if os.environ.get("CONTROL") == "1":
        c.run("mv", "/model", "/final")
    else:
        c.run("ln", "/model", "/final"), c.run("rm", "/model")

    is_listed = lambda: str(len(old)).encode() in c.attempt("history", "--json", "/model").stdout
    given(is_listed(), "the old version is not in the history")
    within(25, lambda: not is_listed())
    given(c.run("cat", "/final") == new, "the replacement is not there")
    restored = c.attempt("restore", "/model")
    given(restored.returncode in (0, 1), f"restore exited with {restored.returncode}")
    promise(
        c.attempt("cat", "/model").stdout == old,
        f"the replacement is in one region, and the old version is gone: {restored.stderr.decode().strip()}",
    )
