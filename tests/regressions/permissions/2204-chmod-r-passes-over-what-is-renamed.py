"""Owed (C4): `chmod -R` and `chown -R` change all that is below their paths, or else do not exit with 0.

Instead a directory that is renamed within the tree while the command runs, as a job does to publish its output, is passed over with all that is in it.
The command has listed it, meets "no such file", prints nothing and exits with 0. The files were below the path all the time, and stay open to everybody.
"""

import os
import threading

import fsspec
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    fs = fsspec.filesystem("tidewater", cluster=c.dir / "cluster.toml")
    for attempt in range(10):
        top, stop = f"/tree-{attempt}", threading.Event()
        fs.pipe({f"{top}/step-0/file-{n}": b"secret" for n in range(20)})

        def publish():
            step = 0
            while not CONTROL and not stop.is_set():
                fs.rename(f"{top}/step-{step}", f"{top}/step-{(step := step + 1)}")

        (job := threading.Thread(target=publish)).start()
        done = c.attempt("chmod", "-R", "o-r", top)
        stop.set()
        job.join()
        still_open = [name for name, info in fs.find(top, detail=True).items() if info["mode"] & 0o004]
        promise(
            done.returncode or not still_open,
            f"chmod -R o-r exited with 0 and printed {done.stderr}, and others can read {len(still_open)} of 20 files",
        )
