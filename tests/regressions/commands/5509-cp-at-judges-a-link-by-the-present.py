"""`cp --help`: `--at` copies "what was there at that time", and a file that exists is replaced (C6, V7). `cp` never puts a link in
place of the file that it leads to.

That guard follows the source's name as it is now. So `cp -r --at TIME DIR DIR` refuses to bring back a link that a job has
replaced by a file, and says that it "would replace the file that it leads to". And a link that has been removed since does
replace the very file that it leads to, which leaves a loop, with exit 0.

CONTROL=1 leaves the links as they were.
"""

import os
import time
from datetime import UTC, datetime

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 4) as c:
    c.run("mkdir", "/job", "/view", "/store")
    c.run("put", "-", "/job/step-9", data=b"weights")
    c.run("ln", "-s", "step-9", "/job/latest")
    c.run("put", "-", "/store/prices", data=b"prices")
    c.run("ln", "-s", "/store/prices", "/view/prices")
    time.sleep(1)
    then = datetime.now(UTC).isoformat()
    time.sleep(1)
    if not os.environ.get("CONTROL"):
        c.run("rm", "/job/latest", "/view/prices")
        c.run("put", "-", "/job/latest", data=b"spoiled")

    wrongs = []
    undone = c.attempt("cp", "-r", "--at", then, "/job", "/job")
    if c.attempt("cat", "/job/latest").stdout != b"weights":
        wrongs.append(f"the link did not come back: {undone.stderr.decode().strip()}")
    merged = c.attempt("cp", "-r", "--at", then, "/view", "/store")
    if (read := c.attempt("cat", "/store/prices")).stdout != b"prices":
        wrongs.append(f"cp exited with {merged.returncode}, and then {read.stderr.decode().strip()}")
    promise(not wrongs, "; ".join(wrongs))
