"""M31: "`mount --replace` fails no call of a running job".

Jobs each rewrite a file of their own, by an absolute path. An open that is under way when the new mount goes on top fails with ESTALE.
"""

# Needs 3 cores

import multiprocessing
import os
import random
import time

from replacing import Replacements
from rig import Cluster, promise

leisure = multiprocessing.Event()


def job(path, stop, failures):
    while not stop.is_set():
        try:
            with open(path, "w") as file:
                file.write("progress")
        except OSError as error:
            failures.put(f"{'open' if error.filename else 'close'}: {error.strerror}")
        time.sleep(random.uniform(0, 3) if leisure.is_set() else 0.01)


with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16) as c:
    mnt = c.mount("west")
    stop, failures = multiprocessing.Event(), multiprocessing.SimpleQueue()
    jobs = [
        multiprocessing.Process(target=job, args=(mnt / f"status{n}", stop, failures), daemon=True) for n in range(8)
    ]
    with Replacements(c, mnt, "west") as replacements:
        for it in jobs:
            it.start()
        for _ in range(5):
            time.sleep(2)
            if not os.environ.get("CONTROL"):
                replacements.begin()
                # A swap that waits needs a moment at which no job has its file open.
                leisure.set(), replacements.finish(), leisure.clear()
        time.sleep(2)
        stop.set()
        for it in jobs:
            it.join(60)
        failed = []
        while not failures.empty():
            failed.append(failures.get())
        promise(not failed, f"5 replacements under 8 jobs failed {len(failed)} calls: {sorted(set(failed))}")
