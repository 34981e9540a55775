"""Owed (W5, P2): only root removes a quota, so a user cannot remove a directory that has one.

A user's `rmdir` waits for a replica set that is paused for a moment. Meanwhile root sets a quota on the directory. Both calls succeed,
which fits no order: the directory is gone with its quota, and the user makes it again without one.

CONTROL=1 sets the quota just before the `rmdir`, with the same pause.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import fsspec
from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

with (
    Cluster("--regions", 1, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 0, "--shards", 2) as c,
    ThreadPoolExecutor() as pool,
):
    shard = lambda path: int(c.json("stat", path)["id"], 16) % 2
    c.run("issue", c.dir, "user:1001:1001", c.root / "alice")
    alice = fsspec.filesystem("tidewater", cluster=str(c.root / "alice"), auto_mkdir=False)

    def made_on(wanted, prefix):
        return next(
            path
            for n in range(40)
            if not alice.mkdir(path := f"{prefix}{n}", create_parents=False) and shard(path) == wanted
        )

    home = made_on(1, "/home")  # The second set has the parent, and the first has the directory and the coordinator.
    second_set = [it["pid"] for it in c.nodes() if it["name"] in ("east-meta-4", "east-meta-5", "east-meta-6")]
    deadline, rounds = time.monotonic() + 40, 0
    while time.monotonic() < deadline and rounds < 20:
        path = made_on(0, f"{home}/job{(rounds := rounds + 1)}-")
        set_quota = lambda: pool.submit(c.attempt, "quota", "set", path, "--files", "3", "--timeout", "15s")
        if CONTROL:
            given((quota := set_quota()).result().returncode == 0, "no quota was set")
        for pid in second_set:
            os.kill(pid, signal.SIGSTOP)
        removal = pool.submit(alice.rmdir, path)
        time.sleep(0.1)
        quota = quota if CONTROL else set_quota()
        time.sleep(0.1 + rounds % 4 * 0.1)
        for pid in second_set:
            os.kill(pid, signal.SIGCONT)
        error, done = removal.exception(), quota.result()
        print(f"rmdir: {error!r}; quota set: {done.returncode} {done.stderr.decode().strip()}")
        promise(
            error or done.returncode,
            f"`quota set {path}` exited with 0, and a user's rmdir of it succeeded. The quotas now: {c.json('quota', 'list')}",
        )
        time.sleep(1)
