"""Owed (H2, P6c): within the retention period, `--at` shows the bytes as they were at that time, to a file's owner too.

Instead: a plain user removes a tree that is 1,900 directories deep. `cat --at` of the file at its bottom then says "retry later",
each time, in a sound cluster. It was quick before the removal, and is for root. CONTROL=1 has a depth of 100.
"""

# Needs 3 cores, since each read of the past climbs through 1,900 directories.
import os
import time
from datetime import datetime, timezone

from rig import Cluster, given, promise

DIR = "/home" + "/a" * (100 if os.environ.get("CONTROL") == "1" else 1900)

with Cluster("--regions", 1, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 3, "--shards", 8) as c:
    c.run("issue", c.dir, "user:1000:1000", c.root / "user.toml")
    as_user = "--cluster", c.root / "user.toml"
    c.run("mkdir", "/home"), c.run("chown", "1000:1000", "/home")
    c.run(*as_user, "mkdir", "-p", DIR), c.run(*as_user, "put", "-", f"{DIR}/f", data=b"mine")
    time.sleep(0.5)
    read = "cat", "--at", datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ"), f"{DIR}/f"
    time.sleep(0.5)
    given(c.run(*as_user, *read, "--timeout", "120s") == b"mine", "the past cannot be read before the removal")
    c.run(*as_user, "rm", "-r", "/home/a")
    given(c.run(*read, "--timeout", "120s") == b"mine", "root cannot read the past")
    done = c.attempt(*as_user, *read)
    promise(
        done.stdout == b"mine",
        f"the owner's `cat --at` exits with {done.returncode}: {done.stderr.decode().strip().split(': ', 2)[-1]}",
    )
    print("held")
