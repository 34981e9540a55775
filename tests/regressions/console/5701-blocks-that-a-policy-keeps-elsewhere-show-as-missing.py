"""Owed (T5, J1): the console shows what is wrong with a file, and a region that is not to keep it lacks nothing.

Instead, a sound file that a policy keeps in one region has every block "missing" in the other. CONTROL=1 sets no policy.
"""

import os

from console_rig import ask, console
from rig import Cluster, given, promise, within

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2, "--rtt", 10) as c:
    c.run("mkdir", "/scratch")
    if not os.environ.get("CONTROL"):
        c.run("policy", "set", "/scratch", "--regions", "none")
    for path in "/shared", "/scratch/file":
        c.run("put", "-", path, data=os.urandom(50_000))
    c.run("sync", "--contents", region="west")
    with console(c) as address:
        given(within(60, lambda: ask(address, "file?path=/scratch/file")), "the console does not show the file")
        sites = ask(address, "file?path=/scratch/file")["spans"]["page"][0]["sites"]
    states = [[block["state"] for block in site] for site in sites]
    promise(not any("missing" in it for it in states), f"the blocks of a sound file are {states}")
