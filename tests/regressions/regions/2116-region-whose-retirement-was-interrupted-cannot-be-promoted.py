"""primary-region.md: when the primary is gone, `admin promote` needs only most of each replica set in the other regions.
`retire-region --help`: `--cancel` lets "a region whose retirement was interrupted take writes again".

The primary is lost while west is being retired. West has everything, and is all that is left. `promote` refuses it since
it is being retired, and `--cancel` needs the primary. No command lets the cluster take a write again.
"""

import os
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4) as c:
    storage, metadata = ([f"east-{kind}-{n}" for n in (1, 2, 3)] for kind in ("storage", "meta"))
    # East begins to fail, so the retirement has a file to wait for. In a large cluster it takes days anyway.
    c.kill(*storage)
    c.run("put", "-", "/file", data=b"x" * 5000, region="west")
    if not os.environ.get("CONTROL"):
        retiring = subprocess.Popen(
            [BINARY, "admin", "retire-region", "west"],
            env=c.env(),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        has_begun = within(20, lambda: c.attempt("touch", "/probe", "--timeout", "2s", region="west").returncode != 0)
        retiring.kill()
        given(has_begun, "the retirement did not begin")
        time.sleep(2)
    c.kill(*metadata)
    time.sleep(3)
    promote = lambda: c.attempt(
        "admin",
        "promote",
        "west",
        "--lost",
        "east",
        "--switched-off",
        "east",
        "--yes",
        "--accept-damage",
        region="west",
    )
    first = promote()
    cancel = c.attempt("admin", "retire-region", "west", "--cancel", "--timeout", "10s", region="west")
    promote()
    promise(
        c.attempt("mkdir", "/new", region="west").returncode == 0,
        f"promote says {first.stderr.decode().strip()!r}, and --cancel says {cancel.stderr.decode().strip()!r}",
    )
