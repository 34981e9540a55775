"""Z2: `find` prints exactly the paths that passed its tests at one instant, or fails.

A directory that gets or loses an entry after the instant is tested as if it had been modified at that very instant. So
`--newer` prints a directory that was old then, and `--older` leaves it out. It shows with `--at`, and without it if a
directory changes while the search runs: the output then fits no instant. Here a file is added to an old directory while
`find --newer` waits for its reader. Before that neither was new, and afterwards both were, but only one is printed.

CONTROL=1 adds no file.
"""

import os
import subprocess
import time
from datetime import UTC, datetime

import fsspec
from rig import BINARY, Cluster, given, promise


def moment():
    time.sleep(1.5)
    now = datetime.now(UTC).isoformat()
    time.sleep(1.5)
    return now


with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 4) as c:
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"))
    fs.pipe_file("/runs/z/old/f", b"")
    limit = moment()
    fs.pipe({f"/runs/{n:0200}": b"" for n in range(900)})  # Their names are more than a pipe holds.
    old = ["find", "/runs/z/old", "--type", "d", "--older", limit, "--at", moment()]
    given(c.run(*old) == b"/runs/z/old\n", "the directory is not old to begin with")

    search = subprocess.Popen([BINARY, "find", "/runs", "--newer", limit], env=c.env(), stdout=subprocess.PIPE)
    printed = search.stdout.readline() + search.stdout.readline()
    if not os.environ.get("CONTROL"):
        fs.pipe_file("/runs/z/old/new", b"")
    printed += search.stdout.read()
    found = sorted(path for path in printed.decode().split() if path.startswith("/runs/z/old"))
    again = c.attempt(*old)
    wrongs = []
    if search.wait() == 0 and found not in ([], ["/runs/z/old", "/runs/z/old/new"]):
        wrongs.append(f"`find --newer` printed {found}, which was so at no instant")
    if again.returncode == 0 and again.stdout != b"/runs/z/old\n":
        wrongs.append(f"the same `find --older LIMIT --at TIME` printed /runs/z/old, and now prints {again.stdout}")
    promise(not wrongs, "; ".join(wrongs))
