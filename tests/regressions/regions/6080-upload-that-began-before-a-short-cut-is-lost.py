"""Owed (CHANGELOG.md, "Upgrading"): only a file that is opened in a cut loses the right to be closed after it.

Instead, so does one that was opened before the cut, if its first span fills within the client's timeout. With a long
timeout that is any file. `job | tidewater put -` ends with a broken pipe, though the cut is over long before the job is.

With CONTROL=1 the first span fills before the cut.
"""

import contextlib
import os
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

HALF = os.urandom(70 << 20)

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2, "--rtt", 10) as c:
    command = [BINARY, "put", "--timeout", "1h", "-", "/result"]
    put = subprocess.Popen(command, env=c.env("west"), stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    sent = HALF if os.environ.get("CONTROL") == "1" else HALF[: 8 << 10]
    put.stdin.write(sent), put.stdin.flush()
    time.sleep(5)
    c.dev("cut", "west")
    given(within(30, lambda: c.attempt("mkdir", "/x", region="west").returncode == 69), "the cut is not noticed")
    time.sleep(2)
    with contextlib.suppress(BrokenPipeError):
        put.stdin.write(HALF), put.stdin.flush()
    c.dev("heal")
    given(within(30, lambda: c.attempt("put", "-", "/after", region="west").returncode == 0), "the cut does not end")
    said = put.communicate()[1].decode().strip()
    promise(put.returncode == 0, f"a file that was opened before the cut and closed after it is not saved: {said}")
    promise(c.run("cat", "/result", region="west") == sent + HALF, "it has other bytes")
