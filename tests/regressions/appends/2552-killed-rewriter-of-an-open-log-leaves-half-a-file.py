"""Owed (M2: "A killed writer never leaves half of a private file under the name"; M8: a stranger does not share it).

Instead, if the writer or an ancestor also has the file open to append, as a program that compacts its journal has, the private rewrite counts as a log. An `ftruncate` that extends it,
or a line from an unrelated process on that mount, saves the half that has been written. In the control the writer does not have the file open to append.
"""

import os
import subprocess
import sys

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
WRITER = """
import os, sys
path, how, is_control = sys.argv[1:]
if is_control == "False":
    os.open(path, os.O_WRONLY | os.O_APPEND)
rewrite = os.open(path, os.O_WRONLY | os.O_TRUNC)
os.write(rewrite, b"half")
if how == "extended":
    os.ftruncate(rewrite, 8)
print(flush=True)
sys.stdin.read()
"""

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    m, left = c.mount(), {}
    for how in "extended", "appended-to":
        c.run("put", "-", f"/{how}", data=b"good;")
        writer = subprocess.Popen(
            [sys.executable, "-c", WRITER, m / how, how, str(CONTROL)], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        given(writer.stdout.readline(), "the writer failed")
        if how == "appended-to":
            with open(m / how, "ab") as file:
                file.write(b"+line")
        writer.kill()
        writer.wait()
        left[how] = c.run("cat", f"/{how}")
    promise(
        left == {"extended": b"good;", "appended-to": b"good;+line"},
        f"after their writers were killed the files have {left}",
    )
