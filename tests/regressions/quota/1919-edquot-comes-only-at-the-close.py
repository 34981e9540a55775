"""Owed (M11, W2): once a mount can know that there is no room, `write` fails.

Instead it judges each open file by itself. A job that writes two files, which fit in a quota one by one and not together, has every write succeed.
It exits with 0, and one file is never saved.
"""

import os
import subprocess
import sys

from rig import Cluster, promise, within

SIZE = 400_000 if os.environ.get("CONTROL") == "1" else 600_000
JOB = f"""
import os, sys, time
for name in "ab":
    file = os.open(f"{{sys.argv[1]}}/{{name}}", os.O_WRONLY | os.O_CREAT, 0o644)
    for _ in range(10):
        assert os.write(file, b"x" * {SIZE // 10}) == {SIZE // 10}
        time.sleep(0.4)
"""

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", 1_000_000)
    done = subprocess.run([sys.executable, "-c", JOB, c.mount() / "q"])
    saved = lambda: {it["path"]: it["size"] for it in c.json("ls", "/q")}
    promise(
        done.returncode != 0 or within(10, lambda: saved() == {"/q/a": SIZE, "/q/b": SIZE}),
        f"every write succeeded and the job exited with 0, but only {saved()} is saved",
    )
    print("held")
