#!/usr/bin/env python3
"""P2: a create in the west goes through a link to a directory that the east has just made, whatever the new name is.

Instead it was told ENOENT if that was the directory's name too: the mount took the miss for the end of the path.
"""
from rig import *

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", 400) as c:
    east, west, wrong = c.mount("east"), c.mount("west"), []
    creates = {"open": lambda path: open(path, "w").close(), "mkdir": os.mkdir}
    for kind, create in creates.items():
        for where, links in ("inside", west), ("outside", c.root):
            name = f"{kind}-{where}"
            (links / f"to-{name}").symlink_to(west / name)
            (east / name).mkdir()
            with contextlib.suppress(FileNotFoundError):
                create(links / f"to-{name}" / name)
            wrong += [name] * (not (east / name / name).exists())
    # A link in the working directory, which has the name that its target goes through.
    os.chdir(c.root), os.symlink(west / "same/new", "same"), (east / "same").mkdir()
    with contextlib.suppress(FileNotFoundError):
        open("same", "w").close()
    wrong += ["same"] * (not (east / "same/new").exists())
    promise(not wrong, f"ENOENT for {wrong}")
    print("held")
