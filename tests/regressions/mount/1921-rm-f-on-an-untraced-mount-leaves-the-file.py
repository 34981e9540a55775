"""Owed (M27, E3): from any region a write goes where its path leads in the primary, and a no to a write is the primary's.

Instead a mount that may not trace its caller, or has `--no-prefetch`, answers a write from its region's past. `rm -f` of a file that was saved before
it began exits with 0 and leaves the file, and `mkdir` of a name that was removed before it began says that it exists. Run as root.
"""

import os
import subprocess

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
AS_USER = ["setpriv", "--reuid", "1000", "--regid", "1000", "--clear-groups"]
LINES = {
    "rm -f left the file": 'echo x > "$0" || exit 9; rm -f "$1" && test ! -e "$0"',
    "mkdir of a free name failed": 'rmdir "$0.d" || exit 9; mkdir "$1.d"',
}

given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 150) as c:
    c.root.chmod(0o755), c.run("chmod", "777", "/")
    east, untraced = c.mount("east"), c.mount("west") if CONTROL else c.untraced_mount("west")
    wrong = set()
    for kind, west in ("untraced", untraced), ("no-prefetch", c.mount("west", *[] if CONTROL else ["--no-prefetch"])):
        as_user = [] if kind == "untraced" else AS_USER
        for name in (f"{kind}-{n}" for n in range(3)):
            c.run("mkdir", f"/{name}.d"), c.run("sync", region="west")
            for what, line in LINES.items():
                done = subprocess.run(
                    [*as_user, "sh", "-c", line, east / name, west / name], capture_output=True, cwd="/"
                )
                given(done.returncode != 9, f"the primary's change failed: {done.stderr}")
                if done.returncode:
                    wrong.add(f"{kind}: {what}")
    promise(not wrong, "; ".join(sorted(wrong)))
    print("held")
