#!/usr/bin/env python3
"""Owed (D4): another user's write clears a file's set-user-id bit.

Instead it stays, if that user writes through a descriptor that root opened, and another mount has set the bit since the open.
"""
from rig import *

given(os.getuid() == 0, "only root can be two users")
with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 1) as c:
    here, there = c.mount(), c.mount()
    (here / "f").write_text("old")
    fd = os.open(here / "f", os.O_WRONLY)
    os.chmod(there / "f", 0o4755)
    subprocess.run(["echo", "another's"], stdout=fd, user=1003, check=True)
    os.close(fd)
    given((there / "f").read_text() == "another's\n", "the write was not saved")
    promise(not os.stat(there / "f").st_mode & 0o4000, "another user's bytes run as root")
    print("held")
