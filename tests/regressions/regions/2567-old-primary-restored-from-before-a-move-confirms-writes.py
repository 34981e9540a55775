"""A former primary whose metadata machines are restored from images of before the move acts as the primary again.

Owed: P5, a region that cannot reach the primary refuses writes, and P1. deployment.md says of a set that loses its data that "outside
the primary nothing is lost that way", and of a cut-off one that is restored only that clients see an older tree. But the epoch is stored
nowhere else than on those machines, so east's nodes are voters again, and confirm writes that the cluster never gets. East's storage
nodes are not yet started; they would object only if they had been told of later entries, as they are every five minutes.

With CONTROL=1 the images are taken after the move, and the write is refused.
"""

import os

from rig import Cluster, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 2) as c:
    east, storage = ([node["name"] for node in c.nodes(role=role, region="east")] for role in ("meta", "storage"))

    def back_up():
        c.run("mkdir", "/before")
        c.kill(*east)
        for node in east:
            c.back_up(node)
        c.start(*east)

    if not CONTROL:
        back_up()
    c.run("admin", "move-primary", "west")
    if CONTROL:
        back_up()
    c.run("mkdir", "/after")

    c.power_off(*east, *storage)
    for node in east:
        c.restore(node)
    c.dev("cut", "east")
    c.start(*east)
    saved = c.attempt("put", "-", "/result", "--timeout", "15s", data=b"42").returncode
    print("in east, put exits with", saved)
    c.dev("heal")
    c.start(*storage)
    is_there = lambda: c.attempt("cat", "/result", region="west").stdout == b"42"
    if saved == 0 and not within(10, is_there):
        print("in east, cat exits with", c.attempt("cat", "/result", "--timeout", "5s").returncode)
        promise(False, "a region that is not the primary confirmed a file in a cut, and the cluster does not have it")
