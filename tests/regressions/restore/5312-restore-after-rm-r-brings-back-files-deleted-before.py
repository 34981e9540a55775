"""Owed (H1; history.md): `restore DIR` brings back what the directory held when its removal began. After `tidewater rm -r` that is
"exactly what that removed".

Instead it also brings back every file that a process on a mount had listed and deleted before, for as far back as those deletions
were under 30 s apart. So a queue gets its finished jobs back. The exit code is 0, and the tree is not that of the time that it prints.
"""

import os
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    queue = c.mount() / "queue"
    queue.mkdir()
    for n in range(5):
        (queue / f"done-{n}").write_text("a job")
        for name in [f"done-{n}"] if CONTROL else os.listdir(queue):  # the worker
            (queue / name).unlink()
        time.sleep(1)
    (queue / "waiting").write_text("a job")
    time.sleep(2)
    given(c.run("ls", "/queue").split() == [b"waiting"], "the queue is not as expected")

    c.run("rm", "-r", "/queue")
    said = c.attempt("restore", "/queue")
    back = c.run("ls", "/queue").decode().split()
    promise(
        back == ["waiting"],
        f"`rm -r` removed ['waiting'], and `restore` brings back {back}: exit {said.returncode}, {said.stdout.decode().strip()!r}",
    )
