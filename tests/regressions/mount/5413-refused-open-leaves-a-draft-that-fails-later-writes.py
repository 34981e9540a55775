"""R7: under `--cache`, a write in the directory that it has reached is as exact as by default. R6: nothing is older than TIME.

A user's open to write is refused by Linux, soon after another machine has rewritten the file. The mount has begun a draft for that
open, with that user's rights, and keeps it for 30 s. Long after TIME has passed:
* an append by root from a child, as with `sudo tee -a`, joins that draft, and its bytes are refused;
* once the user has been given the right, its own open is still refused.
"""

import os
import subprocess
import time

from rig import Cluster, given, promise


def as_user(call):
    os.seteuid(1001)
    try:
        return call()
    except OSError as error:
        return error
    finally:
        os.seteuid(0)


def append(path):
    with open(path, "a") as file:
        file.write(" more")


with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    os.chmod(c.root, 0o755)
    os.umask(0o022)
    there, here = c.mount(), c.mount("east", "--cache", "2s")

    def refuse(name):
        (there / name).write_text("one")
        os.stat(here / name)
        (there / name).write_text("two")
        if not os.environ.get("CONTROL"):
            given(isinstance(as_user(lambda: append(here / name)), PermissionError), "the open was not refused")

    wrong = []
    refuse("a")
    time.sleep(5)
    tee = subprocess.run(["tee", "-a", here / "a"], input=" more", text=True, capture_output=True)
    if (there / "a").read_text() != "two more":
        wrong.append(f"root's tee -a said {tee.stderr.strip()!r}, and the file holds {(there / 'a').read_text()!r}")
    refuse("b")
    os.chmod(there / "b", 0o666)
    time.sleep(5)
    if error := as_user(lambda: append(here / "b")):
        wrong.append(f"5 s after chmod 666 the user's append got {error.strerror}")
    promise(not wrong, "with --cache 2s, " + "; ".join(wrong))
