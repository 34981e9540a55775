"""Owed (W4, W2, P6c): removing one's files gives their room to one's next write. With no fault, only a write that does not fit fails.

Instead each write that needs history takes a turn of its own, purges just its own bytes, and loses its place in the queue after a
second. So `rm -r out; put -r out`, which took two seconds, saves a few dozen files a second and ends with "outcome unknown".
"""

import os
import subprocess

from rig import BINARY, Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
FILES = 4000

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8) as c:
    (local := c.root / "out").mkdir()
    for number in range(FILES):
        (local / f"f{number}").write_bytes(os.urandom(500))
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", 500 * FILES + 1000)
    c.run("put", "-r", local, "/q/out"), c.run("rm", "-r", "/q/out")
    if CONTROL:
        c.run("quota", "purge", "/q")
    try:
        done = subprocess.run([BINARY, "put", "-r", local, "/q/out"], env=c.env(), capture_output=True, timeout=65)
        end = done.returncode and f"exited with {done.returncode}: {done.stderr.decode()[-200:]}"
    except subprocess.TimeoutExpired:
        end = "had not ended after 65 s"
    promise(not end, f"with {c.json('quota', 'list')[0]['files']} of {FILES} files saved, `put -r` {end}")
