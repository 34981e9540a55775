"""Owed (T5, P5): reads go on without the primary, and the console shows the regions that answer.

Instead, with the primary's metadata nodes down, the west's disks are not shown and Files fails, though `ls` works in the west.
CONTROL=1 leaves them up.
"""

import os

from console_rig import ask, console
from rig import Cluster, given, promise, within


def west_disks():
    regions = (ask(address, "overview") or {}).get("regions", [])
    return [disk for it in regions if it["name"] == "west" for disk in it["disks"]]


with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2, "--rtt", 10) as c:
    c.run("mkdir", "/data")
    c.run("sync", region="west")
    with console(c) as address:
        given(within(90, west_disks), "the west's disks are not shown to begin with")
        if not os.environ.get("CONTROL"):
            c.kill("east-meta-1")
        c.run("ls", "/", region="west")
        has_files = within(10, lambda: ask(address, "directory?path=/"))
        has_disks = within(10, west_disks)
    promise(has_files and has_disks, f"the west answers. Files is shown: {has_files}. Its disks are shown: {has_disks}")
