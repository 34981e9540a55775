"""Owed (F6): `admin lost-files` gives each lost file's last readable version.

Instead, it gives none for a file that was saved over 64 times since its last copy, though `cat --at` reads that version. CONTROL=1 saves it 10 times.
"""

import os
import time
from datetime import UTC, datetime

from rig import Cluster, given, promise

EAST = [f"east-{kind}-{n}" for kind in ("meta", "storage") for n in (1, 2, 3)]
WEST_STORAGE = [f"west-storage-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10, "--repair-grace", "15m") as c:
    c.run("put", "-", "/state", data=(kept := os.urandom(5000)))
    c.run("sync", "--contents", region="west")
    time.sleep(2)
    then = datetime.now(UTC).isoformat()
    time.sleep(2)
    c.kill(*WEST_STORAGE)
    for _ in range(10 if os.environ.get("CONTROL") == "1" else 70):
        c.run("put", "--replace", "-", "/state", data=os.urandom(5000))
    c.run("sync", region="west")
    c.kill(*EAST)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
    c.start(*WEST_STORAGE)
    given(c.run("cat", "--at", then, "/state", region="west") == kept, "the old version is gone")
    lost = c.json("admin", "lost-files", "--timeout", "10s", region="west")
    given(len(lost) == 1, f"it lists {lost}")
    promise(lost[0]["last_readable"], f"`cat --at {then}` reads it, but lost-files says {lost}")
