"""Owed (H1): `restore` brings back all that a directory held when its removal began, however many runs that took.

Instead, it leaves out what a run on a mount took before it was killed, if the next comes over 30 s later.

With CONTROL=1 the next comes at once.
"""

import os
import signal
import subprocess
import sys
import time

from rig import Cluster, given, promise

KILLED = """import os, shutil, signal
unlink = os.unlink
os.unlink = lambda *a, **k: (unlink(*a, **k), os.kill(os.getpid(), signal.SIGKILL))
shutil.rmtree('d')"""
JOB = "import os; os.remove('d/' + min(os.listdir('d')))"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    given(
        tuple(map(int, os.uname().release.split(".")[:2])) >= (6, 15),
        "this kernel does not tell how a process has ended",
    )
    point = c.mount()
    (point / "d/sub").mkdir(parents=True), *((point / "d" / it).touch() for it in ("old", "sub/1", "sub/2"))
    subprocess.run([sys.executable, "-c", JOB], cwd=point, check=True)
    time.sleep(0 if os.environ.get("CONTROL") == "1" else 32)
    given(subprocess.run([sys.executable, "-c", KILLED], cwd=point).returncode == -signal.SIGKILL, "it was not killed")
    given(len(os.listdir(point / "d/sub")) == 1, "the first run did not take one file")
    time.sleep(0 if os.environ.get("CONTROL") == "1" else 32)  # The pause is what is tested.
    c.run("rm", "-r", "/d")
    said = c.attempt("restore", "/d")
    promise(sorted(os.listdir(point / "d/sub")) == ["1", "2"], f"restore left out a file: {said.stderr}")
    promise(os.environ.get("CONTROL") == "1" or os.listdir(point / "d") == ["sub"], "what a job had dropped is back")
