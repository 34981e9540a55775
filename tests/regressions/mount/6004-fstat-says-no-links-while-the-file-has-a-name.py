"""Owed (V2, D2): `st_nlink` counts a file's names.

A file is open to read. It is linked, and its first name is removed, as maildir and many publishers do. `fstat` then says for good
that it has no name, which programs take for "deleted", though the descriptor goes on following the file.

CONTROL=1 removes the new name instead.
"""

import os

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 4) as c:
    mount = c.mount()
    old, new = mount / "old", mount / "new"
    old.write_bytes(b"some bytes")
    with old.open("rb") as reader:
        os.link(old, new)
        removed, left = (new, old) if os.environ.get("CONTROL") else (old, new)
        removed.unlink()
        given(left.stat().st_ino == os.fstat(reader.fileno()).st_ino, "the name that is left is another file")
        is_right = within(3, lambda: os.fstat(reader.fileno()).st_nlink == 1)
        promise(is_right, f"the file has one name, and fstat says {os.fstat(reader.fileno()).st_nlink}")
    print("the promise holds")
