"""Owed (J1, J2, P10; design/consensus.md, where the damage of a restore "is contained"): a new file is kept in the regions that its directory's
policy names, and in all if there is none.

Instead, after one replica set is restored from a backup, directories go on by the label that they had, for good. Files that are saved long after
the restore stay in one region, while `policy show` says all and `status` says OK. Setting the policy again does not mend it.
CONTROL=1 takes the backup after the changes of policy.
"""

import os
import shutil
import time

from rig import Cluster, given, promise, within

SECOND_SET = [f"east-meta-{n}" for n in (4, 5, 6)]
ITS_LEARNERS = [f"west-meta-{n}" for n in (4, 5, 6)]
FILES = ["/widened/job/new", "/narrowed/job/new"]

with Cluster("--regions", 2, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    dirs = [f"/d{n}" for n in range(40)]
    c.run("mkdir", *dirs)
    on_set = lambda number: [it["path"] for it in c.json("stat", *dirs) if int(it["id"], 16) % 2 == number]
    first, second = on_set(0), on_set(1)
    for old, new in (
        (first[0], "/widened"),
        (second[0], "/widened/job"),
        (second[1], "/narrowed"),
        (first[1], "/narrowed/job"),
    ):
        c.run("mv", old, new)
    c.run("policy", "set", "/widened", "--regions", "none")

    def back_up():
        time.sleep(1)
        c.kill(*SECOND_SET)
        for node in SECOND_SET:
            c.back_up(node)
        c.start(*SECOND_SET)

    def change_policies():
        c.run("policy", "set", "/widened", "--regions", "all")
        c.run("policy", "set", "/narrowed", "--regions", "none")

    for step in (change_policies, back_up) if os.environ.get("CONTROL") else (back_up, change_policies):
        step()
    c.run("put", "-", f"{second[2]}/lost")
    c.run("sync", region="west")

    c.kill(*SECOND_SET, *ITS_LEARNERS)
    for node in SECOND_SET:
        c.restore(node)
    for node in c.nodes():
        if node["name"] in ITS_LEARNERS:
            shutil.rmtree(node["data_dir"])
    c.start(*SECOND_SET, *ITS_LEARNERS)
    given(within(30, lambda: c.attempt("admin", "vouch", "--accept-loss", *SECOND_SET).returncode == 0), "cannot vouch")
    c.run("admin", "wait-healthy", "--timeout", "40s")

    c.run("policy", "set", "/widened", "--regions", "all")
    for path in FILES:
        c.run("put", "-", path, data=os.urandom(5000))
    wanted = {path: c.json("policy", "show", os.path.dirname(path))["regions"] for path in FILES}
    owed = [path for path, regions in wanted.items() if regions is None or "west" in regions]
    given(owed, "no policy wants the west")
    lone = lambda: [path for path in owed if "west" not in c.json("stat", path)["regions"]]
    promise(
        within(20, lambda: not lone()),
        f"{lone()} stay in the east alone, and `status` says {c.run('status')[:2].decode()}",
    )
