"""V5, and semantics.md "link": "No stored bytes are copied." A link or a copy stores again only "files and appends of up to 1 KiB, and the
shortest appends of a log that has many".

A file is saved in 200 appends of 100 kB. A hard link of it then takes as much room on the disks as the file itself.

CONTROL=1 saves the same bytes at once.
"""

import os

from rig import Cluster, given, promise

APPENDS, LENGTH = int(os.environ.get("APPENDS", 200)), int(os.environ.get("LENGTH", 100_000))

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:

    def stored():
        return sum(
            it.stat().st_size
            for it in c.dir.rglob("*")
            if "storage" in str(it.parent.relative_to(c.dir)) and it.is_file()
        )

    mount, empty = c.mount(), stored()
    with open(mount / "log", "ab" if not os.environ.get("CONTROL") else "wb", buffering=0) as log:
        for _ in range(APPENDS):
            log.write(os.urandom(LENGTH))
            if not os.environ.get("CONTROL"):
                os.fsync(log.fileno())
    before = stored()
    given(before - empty > APPENDS * LENGTH, "the disks could not be measured")
    os.link(mount / "log", mount / "link")
    share = (stored() - before) / (before - empty)
    promise(share < 0.9, f"the link stored {share:.0%} of the file again")
    print(f"{share:.0%}")
