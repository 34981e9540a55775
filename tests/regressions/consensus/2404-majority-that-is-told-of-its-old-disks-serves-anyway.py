"""Owed (O10): promises.md says that a set waits for `vouch` if "a majority know, or another node tells them, that they have lost
writes: their disks are empty, damaged or rolled back. Putting the right disks back ends this too."

Two voters of three come back from images. The third, which is intact but missed the last write, tells each that its disk is old,
so `vouch` refuses each of them. Yet once both run, the set serves by itself, and denies a saved file.
"""

import os
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"  # Only one of them is restored.
A, B, C = "east-meta-1", "east-meta-2", "east-meta-3"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 2) as c:
    knows = lambda name: b"--accept-loss" in c.attempt("admin", "vouch", name, "no-such-node", "--timeout", "3s").stderr
    for name in (A, B):
        c.dev("stop", name), c.back_up(name), c.start(name)
        c.run("admin", "wait-healthy", "--timeout", "40s")
    for n in range(5):
        c.run("mkdir", f"/after-the-images-{n}")
    time.sleep(3)
    c.kill(C)
    c.run("put", "-", "/saved", data=b"saved")
    c.power_off(A, B)
    restored = (A,) if CONTROL else (A, B)
    for name in restored:
        c.restore(name)
    c.start(C, A)
    # The second name makes the command stop before it has vouched for anybody.
    given(within(20, lambda: knows(A)), "the first was not told that its disk is old")
    c.start(B)
    done = c.attempt("cat", "--timeout", "20s", "/saved")
    said = " ".join(c.attempt("status").stdout.decode().split())
    promise(
        done.stdout == b"saved" or done.returncode == 75,
        f"with no vouch, cat exits with {done.returncode}: {done.stderr.decode().strip()}. status: {said}",
    )
    print("held")
