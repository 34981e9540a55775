"""M31: "`mount --replace` fails no call of a running job".

One job makes call after call with no pause, so each swap comes in one of the short gaps between them, or within a call.
"""

import itertools
import multiprocessing
import os

from replacing import Replacements
from rig import Cluster, promise


def job(mnt, stop, failures):
    calls = {
        "rewrite": lambda: (mnt / "f").write_text("x"),
        "append": lambda: os.close(os.open(mnt / "f", os.O_WRONLY | os.O_APPEND | os.O_CREAT)),
        "create": lambda: (mnt / "new").write_text("x"),
        "rename": lambda: os.rename(mnt / "new", mnt / "g"),
        "stat": lambda: os.stat(mnt / "g"),
        "list": lambda: os.listdir(mnt),
        "read": lambda: (mnt / "g").read_text(),
    }
    for what, call in itertools.takewhile(lambda _: not stop.is_set(), itertools.cycle(calls.items())):
        try:
            call()
        except OSError as error:
            return failures.put(f"{what}: {error.strerror}")


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    mnt, stop, failures = c.mount(), multiprocessing.Event(), multiprocessing.SimpleQueue()
    busy = multiprocessing.Process(target=job, args=(mnt, stop, failures), daemon=True)
    busy.start()
    with Replacements(c, mnt) as replacements:
        for _ in range(20):
            replacements.begin(), replacements.finish()
        stop.set(), busy.join(60)
        promise(failures.empty(), f"a call failed: {failures.empty() or failures.get()}")
