"""M31: "`mount --replace` fails no call of a running job, but for Linux's `EXDEV` between the two mounts".

Jobs each rewrite a file of their own, by an absolute path. An open that is under way when the new mount goes on top fails with ESTALE.
"""

import multiprocessing
import os
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within


def job(path, stop, failures):
    while not stop.is_set():
        try:
            with open(path, "w") as file:
                file.write("progress")
        except OSError as error:
            failures.put(f"{'open' if error.filename else 'close'}: {error.strerror}")
        time.sleep(0.01)


with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16) as c:
    mnt, later = c.mount("west"), []
    stop, failures = multiprocessing.Event(), multiprocessing.SimpleQueue()
    jobs = [
        multiprocessing.Process(target=job, args=(mnt / f"status{n}", stop, failures), daemon=True) for n in range(8)
    ]
    try:
        for it in jobs:
            it.start()
        for _ in range(5):
            time.sleep(2)
            if not os.environ.get("CONTROL"):
                before = os.stat(mnt).st_dev
                later.append(
                    subprocess.Popen([BINARY, "mount", "--replace", mnt], env=c.env("west"), stdout=subprocess.DEVNULL)
                )
                given(within(30, lambda: os.stat(mnt).st_dev != before), "the next mount did not come up")
        time.sleep(2)
        stop.set()
        for it in jobs:
            it.join(60)
        failed = []
        while not failures.empty():
            failed.append(failures.get())
        promise(not failed, f"5 replacements under 8 jobs failed {len(failed)} calls: {sorted(set(failed))}")
    finally:
        for it in reversed(later):
            it.kill()
            it.wait()
            subprocess.run(["umount", "-l", mnt], stderr=subprocess.DEVNULL)
