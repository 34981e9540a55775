"""Owed (P1, P6b): a saved file can be read while a majority of its replica set survives, and a majority that runs serves.
promises.md: such a set waits "in exactly these cases", a reboot or lost writes, and `admin vouch` ends the wait.

One voter is stopped while another is replaced. Then the third dies, and the first is started, with its disk intact and
no reboot. Two of the three voters run, but they never elect a leader, and no `vouch` helps.
"""

import os
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 4) as c:
    reads = lambda: c.attempt("cat", "/f", "--timeout", "2s").stdout == b"saved"
    c.run("put", "-", "/f", data=b"saved")
    c.run(
        "admin",
        "add",
        "east-meta-4",
        c.run("dev", "address", c.dir, "east").decode().strip(),
        "--data-dir",
        "../data/east-meta-4",
    )
    c.start("east-meta-4")
    c.run("admin", "wait-healthy", "--timeout", "40s")
    if not CONTROL:
        c.kill("east-meta-1")
    if (done := c.attempt("admin", "replace", "east-meta-3", "east-meta-4")).returncode != 0:
        print(done.stderr.decode())
        c.start("east-meta-1")  # To refuse would keep the promise too.
        c.run("admin", "replace", "east-meta-3", "east-meta-4")
    c.dev("stop", "east-meta-3")
    c.kill(*(node["name"] for node in c.nodes() if node["pid"] and node["name"] in ("east-meta-1", "east-meta-2")))
    time.sleep(3)  # A leader that had not yet stepped down would still tell the first voter of the change.
    c.start("east-meta-1")
    given(all(c.nodes(name=f"east-meta-{n}")[0]["pid"] for n in (1, 4)), "the two do not run")
    if not within(30, reads):
        said = " ".join(c.attempt("status").stdout.decode().split())
        vouch = c.attempt("admin", "vouch", "--accept-loss", "east-meta-1", "east-meta-4").returncode
        after = "they serve" if within(20, reads) else "they still do not serve"
        promise(
            False,
            f"two intact voters of three run, and read nothing for 30 s. `vouch --accept-loss` exits with {vouch}, and {after}. status: {said}",
        )
    print("held")
