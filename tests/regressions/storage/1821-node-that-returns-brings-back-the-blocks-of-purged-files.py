"""A storage node that returns after its disk was rebuilt on the others gives them the blocks of files that were purged meanwhile.

Owed: H5, "after the retention period the room of removed files is freed in every region". Instead the room is freed, and
is then taken again: the node hands each block of a purged file to the disk that has its place now. They stay until the
file is `abandon_after` old, which is a day.
"""

import os
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
MIB = 1 << 20

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 8, "--retention", "1s", "--repair-grace", "3s") as c:
    used = lambda: int(c.run("df").split(b"\n")[1].split()[2]) // MIB
    c.run("mkdir", "/scratch")
    for number in range(60):
        c.run("put", "-", f"/scratch/{number}", data=os.urandom(MIB))
    given(within(20, lambda: used() >= 180), "df does not show the files")
    full = used()

    if not CONTROL:
        c.kill("east-storage-1")
        given(within(60, lambda: b"east-storage-1" not in c.run("admin", "disks")), "the disk was not rebuilt")
    c.run("rm", "-r", "/scratch")
    given(within(30, lambda: used() == 0), "the files were not erased")
    if not CONTROL:
        c.start("east-storage-1")

    time.sleep(15)
    promise(
        within(40, lambda: used() < 5),
        f"the tree is empty, and {used()} of its {full} MiB are in use again, 55 s after the node came back",
    )
