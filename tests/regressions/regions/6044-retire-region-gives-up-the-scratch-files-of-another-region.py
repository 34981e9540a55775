"""Owed (O6, J6; `retire-region --help`): the command lists the files that the retirement would lose, and `--lose-files` gives those up.

Instead, while a third region is out of reach, it lists the files that a policy keeps only there, of which the leaving region never had a block.
It is refused for them, and does not name the absent region. CONTROL=1 leaves the third region in reach.
"""

import os

from rig import Cluster, promise

with Cluster("--regions", 3, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2, "--rtt", 10) as c:
    c.run("mkdir", "/scratch")
    c.run("policy", "set", "/scratch", "--regions", "none")
    for region in "west", "north":
        c.run("put", "-", f"/scratch/{region}", data=os.urandom(5000), region=region)
    if not os.environ.get("CONTROL"):
        c.dev("cut", "north")
    done = c.attempt("admin", "retire-region", "west", "--timeout", "10s")
    promise(
        b"/scratch/north" not in done.stdout,
        f"it lists a file that the west never had, and says {done.stderr.decode().splitlines()[-1:]}",
    )
