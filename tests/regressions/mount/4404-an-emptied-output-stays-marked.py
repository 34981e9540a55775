"""Owed: a file that holds no byte of an output that was cut short can be moved.

Instead, after `daemon > app.log` and a restart of the mount, that mount cannot rotate the log, even once `truncate` has
emptied it and it holds only new lines.
"""

import subprocess

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    (spool := c.root / "spool").mkdir()
    with ((mount := c.mount("east", "--spool", spool)) / "app.log").open("wb") as file:
        daemon = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file, stderr=subprocess.DEVNULL, bufsize=0)
    daemon.stdin.write(b"old\n")
    given(within(30, lambda: c.attempt("cat", "/app.log").stdout == b"old\n"), "the line was not saved")
    c.mounts[mount].terminate()
    c.mounts[mount].wait(60)
    daemon.communicate()
    mount = c.mount("east", "--spool", spool)
    subprocess.run(["sh", "-c", "truncate -s 0 app.log && echo new >> app.log"], cwd=mount, check=True)
    moved = subprocess.run(["mv", "app.log", "app.log.1"], cwd=mount, capture_output=True, check=False)
    promise(moved.returncode == 0, moved.stderr.decode())
