"""`admin move-primary` erases the tree of a diverged region, which is the last copy of confirmed files.

Owed: P6d, the system never erases "a diverged region's tree"; O10, that region "stands still"; and F1, a move "loses nothing".
East is restored from a backup. West is emptied as the runbook says, and north keeps the later files, to be copied out. The primary
is then moved to west. On entering the new epoch, north empties each replica that is longer than the primary's log was.

With CONTROL=1 north's nodes are restarted, in place of the move.
"""

import os
import shutil
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
FILES = 100

with Cluster("--regions", 3, "--storage-nodes", 3, "--shards", 2) as c:
    east, west, north = (
        [node["name"] for node in c.nodes(role="meta", region=region)] for region in ("east", "west", "north")
    )
    c.run("mkdir", "/runs")
    c.kill(*east)
    for node in east:
        c.back_up(node)
    c.start(*east)
    for n in range(FILES):
        c.run("put", "-", f"/runs/{n}", data=b"result %d" % n)
    c.run("sync", region="north")
    time.sleep(3)

    c.kill(*east)
    for node in east:
        c.restore(node)
    c.start(*east)
    given(within(30, lambda: c.attempt("admin", "vouch", "--accept-loss", *east).returncode == 0), "cannot vouch")
    given(within(30, lambda: b"DIVERGED: north" in c.attempt("status").stdout), "north is not called diverged")
    c.kill(*west)
    for node in west:
        shutil.rmtree(c.nodes(name=node)[0]["data_dir"])
    c.start(*west)
    given(within(30, lambda: c.attempt("sync", region="west").returncode == 0), "west has not caught up")

    listed = lambda: len(c.run("ls", "/runs", region="north").split())
    given(listed() == FILES, "north does not have the files")
    if CONTROL:
        c.kill(*north)
        c.start(*north)
    else:
        # To refuse the move would keep the promise too.
        print("move-primary exits with", c.attempt("admin", "move-primary", "west", "--timeout", "15s").returncode)
    time.sleep(6)
    left = listed()
    promise(left == FILES, f"north had the only copy of {FILES} confirmed files, and now has {left}")
