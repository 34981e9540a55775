"""Owed (W1; design/consensus.md, where the damage of a restore "is contained"): a quota that `quota list` shows limits and counts all that is
saved below its directory.

Instead, after one replica set is restored from a backup, a subdirectory on that set goes on by the label that it had, for good. Files of any size
are saved there uncounted, while `status` says OK and `check` finds nothing. CONTROL=1 takes the backup after the quota is set.
"""

import os
import time

from rig import Cluster, given, promise, within

SECOND_SET = [f"east-meta-{n}" for n in (4, 5, 6)]

with Cluster("--regions", 1, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 3, "--shards", 4) as c:
    dirs = [f"/d{n}" for n in range(40)]
    c.run("mkdir", *dirs)
    on_set = lambda number: [it["path"] for it in c.json("stat", *dirs) if int(it["id"], 16) % 2 == number]
    first, second = on_set(0), on_set(1)
    c.run("mv", first[0], "/project"), c.run("mv", second[0], "/project/job")

    def back_up():
        time.sleep(2)
        c.kill(*SECOND_SET)
        for node in SECOND_SET:
            c.back_up(node)
        c.start(*SECOND_SET)

    def set_quota():
        c.run("quota", "set", "/project", "--bytes", 100_000)

    for step in (set_quota, back_up) if os.environ.get("CONTROL") else (back_up, set_quota):
        step()
    c.run("put", "-", f"{second[1]}/lost")

    c.kill(*SECOND_SET)
    for node in SECOND_SET:
        c.restore(node)
    c.start(*SECOND_SET)
    given(within(90, lambda: c.attempt("admin", "vouch", "--accept-loss", *SECOND_SET).returncode == 0), "cannot vouch")
    c.run("admin", "wait-healthy", "--timeout", "120s")
    set_quota()
    time.sleep(5)

    put = c.attempt("put", "-", "/project/job/large", data=os.urandom(3_000_000))
    promise(
        put.returncode == 1,
        f"a put of thirty times the quota exits with {put.returncode}:\n{c.run('quota', 'list').decode()}",
    )
