"""R6: under `--cache`, "What the same mount has changed shows at once."

A process shortens a file by name, and its own `stat` just afterwards shows the old length, if other processes `stat` that file too.
"""

import multiprocessing
import os
import random
import time

from rig import Cluster, promise


def watch(path, stop):
    while not stop.is_set():
        os.stat(path)
        time.sleep(random.random() * 0.002)


with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    path, stop = c.mount("east", "--cache", "1m") / "file", multiprocessing.Event()
    path.write_bytes(b"x" * 1000)
    watchers = [
        multiprocessing.Process(target=watch, args=(path, stop), daemon=True)
        for _ in range(0 if os.environ.get("CONTROL") else 4)
    ]
    for it in watchers:
        it.start()
    old, rounds, deadline = 0, 0, time.monotonic() + 40
    while rounds < 500 and time.monotonic() < deadline:
        rounds += 1
        time.sleep(0.003)
        os.truncate(path, 1000 - rounds)
        old += os.stat(path).st_size != 1000 - rounds
    stop.set()
    for it in watchers:
        it.join()
    promise(not old, f"{old} of {rounds} times, a process's stat after its own truncate showed an older length")
    promise(not any(it.exitcode for it in watchers), "a stat of another process has failed")
