"""Owed (W2: only a write that does not fit is refused; W4, H1: history gives way only to a write that needs its room; M3): once a log has been moved out of
a directory with a quota, that quota has nothing to do with its writes.

Instead the mount asks the quotas of the directory in which it last saved the log. A write that would not fit there purges the user's removed files in it, for good,
or gets EDQUOT. Refused writes lead to no save, so the mount never learns of the move. In the control the move is made on the writer's own mount.
"""

import os
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    m, logs, wrongs = c.mount(), {}, []
    for name in "purged", "full":
        c.run("mkdir", f"/{name}")
        c.run("quota", "set", f"/{name}", "--bytes", "1MB")
        logs[name] = os.open(m / name / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        os.write(logs[name], b"one\n")
        os.fsync(logs[name])
        os.rename(m / name / "log", m / f"{name}.log") if CONTROL else c.run("mv", f"/{name}/log", f"/{name}.log")
        c.run("put", "-", f"/{name}/data", data=bytes(990_000))
    c.run("rm", "/purged/data")
    time.sleep(5)
    for name, log in logs.items():
        try:
            os.write(log, bytes(100_000))
            os.fsync(log)
        except OSError as error:
            wrongs.append(f"a write to /{name}.log, which is under no quota, got: {error.strerror}")
    restored = c.attempt("restore", "/purged/data")
    given(restored.returncode in (0, 1), "the restore had no answer")
    if restored.returncode:
        wrongs.append(f"a write outside the quota has purged a file in it: {restored.stderr.decode().strip()}")
    promise(not wrongs, "; ".join(wrongs))
