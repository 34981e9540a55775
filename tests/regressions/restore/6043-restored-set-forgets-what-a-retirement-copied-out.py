"""Owed (F6, J3, J6): `lost-files` names exactly the listed files that cannot be read, and `stat` names the regions that hold a file.

Instead, `retire-region` widens only the records of the files that it copies out, and not their entries. After their home is restored from an
earlier backup, the pass cannot tell it again. The sound files are then held nowhere, for good, and `lost-files` names them with no readable version.
CONTROL=1 takes the backup after the retirement.
"""

import os

from rig import Cluster, given, promise, within

SECOND_SET = [f"east-meta-{n}" for n in (4, 5, 6)]
DATA = os.urandom(50_000)

with Cluster("--regions", 2, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    dirs = [f"/d{n}" for n in range(40)]
    c.run("mkdir", *dirs)
    scratch = next(it["path"] for it in c.json("stat", *dirs) if int(it["id"], 16) % 2)
    c.run("policy", "set", scratch, "--regions", "none")
    c.run("put", "-", f"{scratch}/result", data=DATA, region="west")

    def back_up():
        c.kill(*SECOND_SET)
        for node in SECOND_SET:
            c.back_up(node)
        c.start(*SECOND_SET)

    def retire():
        c.run("admin", "retire-region", "west")
        c.kill(*[it["name"] for it in c.nodes() if it["name"].startswith("west")])

    for step in (retire, back_up) if os.environ.get("CONTROL") else (back_up, retire):
        step()
    c.run("put", "-", f"{scratch}/lost")

    c.kill(*SECOND_SET)
    for node in SECOND_SET:
        c.restore(node)
    c.start(*SECOND_SET)
    given(within(30, lambda: c.attempt("admin", "vouch", "--accept-loss", *SECOND_SET).returncode == 0), "cannot vouch")
    c.run("admin", "wait-healthy", "--timeout", "40s")

    promise(c.attempt("cat", f"{scratch}/result").stdout == DATA, "a file from before the backup cannot be read")
    named = lambda: [it["path"] for it in c.json("admin", "lost-files")]
    promise(within(15, lambda: not named()), f"{named()} can be read, and `lost-files` names it")
    promise(c.json("stat", f"{scratch}/result")["regions"] == ["east"], "`stat` does not name the east")
