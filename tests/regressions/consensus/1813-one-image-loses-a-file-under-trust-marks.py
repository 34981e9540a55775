"""Owed (P6a, P1): a node that comes back with an old disk catches up before it votes, and a saved file is never lost.

Instead, with `--trust-marks`, one voter that is restored from an image of its machine forms a majority with one that had been down. They say that a saved
file does not exist, and still do once the voter that has it is back.
"""

import os
import signal
import time

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
(RESTORED, ABSENT, SOUND), DATA = [f"east-meta-{n}" for n in (1, 2, 3)], os.urandom(100_000)

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.attempt("admin", "set", "--trust-marks", "false" if CONTROL else "true")
    time.sleep(10), c.dev("stop", ABSENT)
    c.signal(RESTORED, signal.SIGSTOP), time.sleep(0.2), c.back_up(RESTORED), c.signal(RESTORED, signal.SIGCONT)
    c.run("put", "-", "/saved", data=DATA)
    time.sleep(20)
    c.power_off(RESTORED, SOUND), c.restore(RESTORED)
    wrong = []
    for names in (RESTORED, ABSENT), (SOUND,):
        c.start(*names), time.sleep(5)
        done = c.attempt("cat", "--timeout", "15s", "/saved")
        if done.stdout != DATA and done.returncode != 75:
            wrong.append(
                f"after the start of {' and '.join(names)}: {done.stderr.decode().strip()}, and status says {c.json('status')['verdict']}"
            )
    promise(not wrong, "; ".join(wrong))
    print("held")
