"""Owed (I4, I2): `import` reads again a file that changes meanwhile. A small log that gets a line every few milliseconds can be read between
two lines, and 0.2.0 imported it.

Instead `import` now sleeps until 20 ms after the last change, and then compares with the times from before its sleep. So it
gives up on such a log in every run, and exits with 1.
"""

import os
import threading

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    (source := c.root / "source").mkdir()
    log, stop = open(source / "log", "ab", 0), threading.Event()

    def job():
        while log.write(b"line\n") and not CONTROL and not stop.wait(0.005):
            pass

    threading.Thread(target=job, daemon=True).start()
    runs = [c.attempt("import", source, f"/copy-{number}") for number in range(10)]
    stop.set()
    failed = [run for run in runs if run.returncode]
    promise(len(failed) <= 5, f"{len(failed)} of 10 runs left the log out: {failed and failed[0].stderr[-200:]}")
