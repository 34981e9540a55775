"""Owed (H3, F6): a replaced version is kept, beyond the retention period, until its replacement is in a second region. `status` and
`lost-files` tell the operator to restore it.

Instead, a replacement whose record a restored replica set has lost passes for one that was purged. So the only readable version is erased
after the retention period, while the unreadable one is still listed. CONTROL=1 restores nothing.
"""

import os
import shutil
import time

from rig import Cluster, given, promise, within

SECOND_SET = [f"east-meta-{n}" for n in (4, 5, 6)]
ITS_LEARNERS = [f"west-meta-{n}" for n in (4, 5, 6)]
WEST_STORAGE = [f"west-storage-{n}" for n in (1, 2, 3)]
OLD = os.urandom(50_000)

with Cluster("--regions", 2, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    dirs = [f"/d{n}" for n in range(40)]
    c.run("mkdir", *dirs)
    on_set = lambda number: next(it["path"] for it in c.json("stat", *dirs) if int(it["id"], 16) % 2 == number)
    first, second = on_set(0), on_set(1)
    c.run("mv", first, "/results"), c.run("mv", second, "/tmp")
    c.run("put", "-", "/results/model", data=OLD)
    c.run("sync", "--contents", "/results")
    c.kill(*SECOND_SET)
    for node in SECOND_SET:
        c.back_up(node)
    c.start(*SECOND_SET)

    # With the west's storage stopped, the replacement is never in two regions.
    c.kill(*WEST_STORAGE)
    c.run("put", "-", "/tmp/model", data=os.urandom(90 << 20))
    c.run("mv", "/tmp/model", "/results/model")
    if not os.environ.get("CONTROL"):
        c.kill(*SECOND_SET, *ITS_LEARNERS)
        for node in SECOND_SET:
            c.restore(node)
        for node in c.nodes():
            if node["name"] in ITS_LEARNERS:
                shutil.rmtree(node["data_dir"])
        c.start(*SECOND_SET, *ITS_LEARNERS)
        given(
            within(30, lambda: c.attempt("admin", "vouch", "--accept-loss", *SECOND_SET).returncode == 0),
            "cannot vouch",
        )
        given(
            within(30, lambda: b"cannot be read whole" in c.attempt("status").stdout),
            "the replacement has kept its record",
        )

    c.run("admin", "set", "--retention", "1s")
    time.sleep(20)
    sizes = [it["size"] for it in c.json("history", "/results/model")]
    promise(len(OLD) in sizes, f"the last readable version is gone: the history has only the sizes {sizes}")
