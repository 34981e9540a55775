"""F6: `admin lost-files` names exactly the listed files that cannot be read, and `retire-region` names what it gives up.

They leave out paths that are not UTF-8, and what only a snapshot shows. `lost-files` finds no readable version of a file that was renamed.
"""

import os
import time

from rig import Cluster, promise

ODD = os.fsdecode(b"/caf\xe9")
EAST = [f"east-{kind}-{n}" for kind in ("meta", "storage") for n in (1, 2, 3)]
WEST_DISKS = [f"west-storage-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8) as c:
    good = os.urandom(5000)
    c.run("mkdir", ODD, "/s")
    c.run("put", "-", f"{ODD}/old", data=good)
    c.run("sync", "--contents", region="west")
    time.sleep(1)
    c.kill(*WEST_DISKS)
    c.run("put", "--replace", "-", f"{ODD}/old", data=os.urandom(500_000))
    c.run("mv", f"{ODD}/old", f"{ODD}/new")
    c.run("cp", f"{ODD}/new", "/s/copy")
    c.run("snapshot", "create", "/s", "kept")
    c.run("rm", "/s/copy")
    c.run("sync", region="west")
    c.kill(*EAST)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes")
    c.start(*WEST_DISKS)

    exact = lambda it: bytes(it.get("path_bytes") or it["path"].encode())
    lost = {exact(it): it for it in c.json("admin", "lost-files", region="west")}
    due = {b"/caf\xe9/new", b"/.snapshots/kept/copy"}
    promise(set(lost) == due, f"lost-files names {sorted(lost)}")
    moved = lost[b"/caf\xe9/new"]
    promise(moved["last_readable"], "it knows no readable version of the file that was renamed")
    then = c.attempt("cat", "--at", moved["last_readable"], os.fsdecode(exact(moved["then"])), region="west")
    promise(then.stdout == good, f"{moved} leads to no readable version: {then.stderr}")
    for command in (["admin", "retire-region", "east"], ["check"]):
        said = c.attempt(*command, region="west").stdout
        promise(all(path in said for path in due), f"{command} says {said}")
