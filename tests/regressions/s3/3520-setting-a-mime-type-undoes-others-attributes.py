"""Owed (D6, P2): an extended attribute that was set or removed, and confirmed, stays so.

Instead, a writer that sets `user.mime_type` before its close (as `curl --xattr` does) saves ALL the attributes as it
saw them at its open. What another machine has set meanwhile is gone, and what that has removed is back. Every call returns 0.

With CONTROL=1 the writer's attribute has another name.
"""

import os

from rig import Cluster, given, promise

NAME = "user.other_type" if os.environ.get("CONTROL") == "1" else "user.mime_type"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    here, there = c.mount() / "table", c.mount() / "table"
    here.write_bytes(b"old"), os.setxattr(here, "user.expires", b"today")
    with open(here, "wb", buffering=0) as file:
        file.write(b"new")
        os.setxattr(there, "user.keep", b"yes"), os.removexattr(there, "user.expires")
        os.setxattr(file.fileno(), NAME, b"text/csv")
    fresh = c.mount() / "table"
    given(fresh.read_bytes() == b"new", "the file was not saved")
    names = sorted(os.listxattr(fresh))
    promise(
        names == sorted(["user.keep", NAME]),
        f"user.keep was set and user.expires removed, and after the close the file has {names}",
    )
