"""R8: under `--cache` an open is as current as by default.

Linux refuses a user's open to write, so the mount sees only its lookup. It takes that lookup for the one of the thread's next open,
if this comes within 25 ms, and opens the old version although another machine has replaced the file in between.
"""

import os

from rig import Cluster, given, promise


def as_user(call):
    os.seteuid(1001)
    try:
        return call()
    except OSError as error:
        return error
    finally:
        os.seteuid(0)


with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    os.chmod(c.root, 0o755)
    os.umask(0o022)
    there, here = c.mount(), c.mount("east", "--cache", "30s")
    old = 0
    for name in map(str, range(100)):
        (there / name).write_text("old")
        (there / "next").write_text("new")
        if not os.environ.get("CONTROL"):
            given(isinstance(as_user(lambda: open(here / name, "r+")), PermissionError), "the open was not refused")
        else:
            os.stat(here / name)
        os.rename(there / "next", there / name)
        old += as_user((here / name).read_text) != "new"
    promise(not old, f"{old} of 100 opens that began after a rename had returned read the file that it had replaced")
