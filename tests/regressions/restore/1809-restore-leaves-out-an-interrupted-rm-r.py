"""Owed (H1, H7): `restore` brings back all that a directory held when its removal began, however many runs that took. It names what it has left out,
and one that leaves out a part exits with 1.

Instead, if `rm -r` on a mount is interrupted and run again over 30 s later, it leaves out all that the first run took and exits with 0. It names
only 20 of those files, and none of the times that it prints would bring all of them back.
"""

import os
import re
import shutil
import subprocess
import sys
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
NAMES = {f"part-{n:03}" for n in range(100)}
INTERRUPTED = """
import itertools, os, shutil, sys
count = itertools.count()
sys.addaudithook(lambda event, _: event == "os.remove" and next(count) == 60 and os._exit(130))
shutil.rmtree(sys.argv[1])
"""

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    data = c.mount() / "data"
    data.mkdir()
    for name in NAMES:
        (data / name).write_text(name)
    subprocess.run([sys.executable, "-c", INTERRUPTED, data])
    given(len(os.listdir(data)) == 40, "the first run was not interrupted")
    time.sleep(0 if CONTROL else 35)
    shutil.rmtree(data)
    done = c.attempt("restore", "/data")
    said, missing = (done.stdout + done.stderr).decode(), NAMES - set(c.attempt("ls", "/data").stdout.decode().split())
    offers_all = any(
        NAMES <= set(c.attempt("ls", "--at", at, "/data").stdout.decode().split())
        for at in re.findall(r"\d{4}-\d\d-\d\dT[\d:.]+Z", said)
    )
    promise(
        not missing or done.returncode == 1 or offers_all,
        f"restore exited with {done.returncode} and left out {len(missing)} of 100 files. It named {sum(it in said for it in missing)}, and no time that has all",
    )
    print("held")
