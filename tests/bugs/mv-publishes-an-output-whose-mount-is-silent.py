"""Owed (M24, M3): an output is moved or linked only if all of it is saved, or if its job still runs and can save.

Instead the start of an output is published after its mount was killed, after a cut between two programs that share
it, and as an outage of the primary ends.

With CONTROL=1 there are no faults.
"""

import os
import signal
import subprocess
import time
from subprocess import PIPE

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:

    def start(mount, name, script):
        job = subprocess.Popen(["sh", "-c", f"({script}) > {name}"], cwd=mount, stdin=PIPE, stderr=PIPE, bufsize=0)
        given(within(30, lambda: c.attempt("cat", f"/{name}").stdout == b"start\n"), f"{name} was not saved")
        return job

    def require_no_start(verb, name):
        c.attempt(verb, "--timeout", "3s", f"/{name}", f"/{name}.{verb}")
        promise(c.attempt("cat", f"/{name}.{verb}").stdout != b"start\n", f"{verb} published the start of {name}")

    def require_whole(name):
        moved = within(40, lambda: c.attempt("mv", f"/{name}", f"/{name}.done").returncode == 0)
        promise(moved and c.run("cat", f"/{name}.done") == b"start\nend\n", f"{name} cannot be moved whole")

    west, doomed = c.mount("west", "--timeout", "5s"), c.mount()
    job = start(west, "running", "echo start; cat")
    promise(c.attempt("mv", "/running", "/moved").returncode == 0, "a running job's output cannot be moved")
    job.communicate(b"end\n")
    require_whole("moved")

    job = start(west, "outage", "echo start; cat")
    if not CONTROL:
        primary = c.nodes(region="east")[0]["name"]
        c.signal(primary, signal.SIGSTOP)
        job.communicate(b"end\n")
        os.kill(c.mounts[west].pid, signal.SIGSTOP)
        c.signal(primary, signal.SIGCONT)
        require_no_start("mv", "outage")
        os.kill(c.mounts[west].pid, signal.SIGCONT)
        if c.attempt("stat", "/outage").returncode == 0:
            require_whole("outage")
    else:
        job.communicate(b"end\n")

    job = start(doomed, "killed", "echo start; cat")
    if not CONTROL:
        c.mounts[doomed].kill()
        job.communicate(b"end\n")
        # Its last word is good for a second.
        time.sleep(1)
        require_no_start("mv", "killed")
        (west / "killed").write_bytes(b"start\nend\n")
    else:
        job.communicate(b"end\n")
    require_whole("killed")

    job = start(west, "shared", "env echo start; cat")
    if not CONTROL:
        c.dev("cut", "west")
    job.communicate(b"end\n")
    if not CONTROL:
        require_no_start("ln", "shared"), require_no_start("mv", "shared")
        c.dev("heal")
    require_whole("shared")
