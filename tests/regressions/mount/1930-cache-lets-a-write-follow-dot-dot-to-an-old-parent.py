"""Owed (R7, P12): with `--cache` a write goes where its path leads in the primary, or fails.

Instead, after a directory has been moved and a symbolic link put in its place, a write by `d/..` replaces a file in the old parent, if that `..` is in
an open with `O_PATH` and another process is using the directory's name. A `..` in a link outside the mount is tried too.
"""

import contextlib
import os
import subprocess
import sys
import time

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
POLLER = "import os, sys, time\nwhile True: os.path.exists(sys.argv[1]), time.sleep(0.001)"


def by_descriptor(parent):
    return os.open("result", os.O_WRONLY | os.O_TRUNC, dir_fd=os.open(parent, os.O_PATH))


def by_link(parent):
    (link := c.root / f"link-{time.time_ns()}").symlink_to(parent)
    return os.open(link / "result", os.O_WRONLY | os.O_TRUNC)


with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 4) as c:
    cached, wrong = c.mount("east", *[] if CONTROL else ["--cache", "60s"]), []
    for n, opened in enumerate([by_descriptor, by_link] * 20):
        c.run("mkdir", "-p", f"/{n}/old/d", f"/{n}/new")
        for top in "old", "new":
            c.run("put", "-", f"/{n}/{top}/result", data=b"kept")
        poller = subprocess.Popen([sys.executable, "-c", POLLER, f"{cached}/{n}/old/d/done"])
        try:
            time.sleep(0.7)
            c.run("mv", f"/{n}/old/d", f"/{n}/new/d"), c.run("ln", "-s", "../new/d", f"/{n}/old/d")
            os.path.exists(f"{cached}/{n}/old/d/done")
            with contextlib.suppress(OSError), open(opened(f"{cached}/{n}/old/d/.."), "w") as file:
                file.write("written")
        finally:
            poller.kill(), poller.wait()
        wrong += [opened.__name__] * (c.run("cat", f"/{n}/old/result") != b"kept")
    promise(
        not wrong, f"{len(wrong)} of 40 writes whose path led to new/result replaced old/result: {sorted(set(wrong))}"
    )
    print("held")
