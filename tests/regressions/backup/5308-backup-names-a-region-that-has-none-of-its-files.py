"""Owed (B4): until its time, `backup get` gives back every file "while at most 2 storage failures have hit any one span since the
instant, in a region that it names".

Instead it names every region with `keep_erased`, though one of them is enough for each file. It exits with 0 and says that it is good
"by the storage nodes of east, west" while the west has no block of it. No disk of the west fails, and the loss of the east loses the file.
"""

import os

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
DATA = os.urandom(300_000)

with Cluster(
    "--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4, "--rtt", 10, "--keep-erased", "1h"
) as c:
    east, west = (
        [it["name"] for it in c.nodes() if it["name"].startswith(f"{region}-storage")] for region in ("east", "west")
    )
    c.run("put", "-", "/early", data=DATA)
    c.run("sync", "--contents", region="west")
    if not CONTROL:
        c.dev("cut", "west")
    c.run("put", "-", "/file", data=DATA)
    if CONTROL:
        c.run("sync", "--contents", region="west")
    made = c.attempt("--timeout", "5s", "backup", "create", c.root / "backup", "--json")
    verified = c.attempt("backup", "verify", c.root / "backup")
    if made.returncode == 0 and "west" in c.json("backup", "verify", c.root / "backup")["regions"]:
        c.kill(*east)
        c.dev("heal")
        given(
            len(c.nodes(region="west")) == 4 and all(it["pid"] for it in c.nodes(region="west")), "the west is not up"
        )
        got = c.attempt(
            "--timeout", "5s", "backup", "get", c.root / "backup", "/", "--to", c.root / "got", region="west"
        )
        given((c.root / "got/early").read_bytes() == DATA, "the west cannot be read")
        promise(
            got.returncode == 0,
            f"{verified.stdout.decode().splitlines()[-1]!r} With all of the west whole: {got.stdout.decode().splitlines()[0][:90]}",
        )
