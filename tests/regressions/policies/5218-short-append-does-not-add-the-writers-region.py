"""Owed (J1, J2, policies.md): "A file is kept in the regions that wrote it". After "an append or a rewrite" it is also kept in "the writer's region".

Instead, an append of up to 1 KiB adds no region. A log that the east began and that the west has added 40 kB to, line by line, stays
in the east alone. The west cannot read it in a cut, and the lines that it wrote are lost with the east.
"""

import os

from rig import Cluster, given, promise, within

LINES = [os.urandom(2000 if os.environ.get("CONTROL") else 1000) for _ in range(40)]

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    c.run("mkdir", "/scratch")
    c.run("policy", "set", "/scratch", "--regions", "none")
    head = os.urandom(5000)
    c.run("put", "-", "/scratch/log", data=head)
    west = c.mount("west")
    for line in LINES:
        with open(west / "scratch/log", "ab") as log:
            log.write(line)
    given(c.run("cat", "/scratch/log") == head + b"".join(LINES), "the appends are not there")

    c.run("sync", "--contents", region="west")
    regions = lambda: c.json("stat", "/scratch/log")["regions"]
    promise(
        within(20, lambda: "west" in regions()),
        f"the west has appended {len(LINES)} times, and the file is kept in {regions()}",
    )
