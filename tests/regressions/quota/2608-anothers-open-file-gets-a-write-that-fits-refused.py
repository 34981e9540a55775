"""Owed (W2, W4): only a write that does not fit is refused, and removing one's files gives their room to one's next write.

Instead a mount adds all users' open files to a write, but counts only its own user's history as room. One user has removed 800 kB and is
writing 700 kB in their place. Another's 10 kB then get EDQUOT in a quota of 1,000 kB, though they fit before that save and after it. Run as root.

CONTROL=1: the first user writes on another mount.
"""

import os
import subprocess
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
AS_USER = ["setpriv", "--reuid", "1000", "--regid", "1000", "--clear-groups"]

given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mount, another = c.mount(), c.mount()
    (
        c.root.chmod(0o755),
        c.run("mkdir", "/q"),
        c.run("chmod", "777", "/q"),
        c.run("quota", "set", "/q", "--bytes", 1_000_000),
    )
    c.run("put", "-", "/q/old", data=b"o" * 800_000), c.run("rm", "/q/old")
    time.sleep(4)
    first = os.open((another if CONTROL else mount) / "q/new", os.O_WRONLY | os.O_CREAT, 0o644)
    os.write(first, b"n" * 700_000), time.sleep(3)
    second = subprocess.run(
        [*AS_USER, "dd", "if=/dev/urandom", f"of={mount}/q/short", "bs=10000", "count=1", "status=none"],
        capture_output=True,
        text=True,
        cwd="/",
    )
    os.close(first)
    promise("quota" not in second.stderr, f"10 kB were refused where 200 kB are free: {second.stderr}")
    given(second.returncode == 0, second.stderr)
    print("held")
