#!/usr/bin/env python3
"""Owed: the guard of a mount that cannot reach `fusectl` does nothing while that mount lives.

Instead it took anybody's SIGUSR1 for the mount's death, and failed the mount's requests from then on.
"""
from rig import *

HIDE = ["unshare", "--map-root-user", "--mount", "sh", "-c", 'mount -t tmpfs none /sys/fs/fuse/connections && exec "$@"', "sh"]
if sys.argv[1:] != ["hidden"]:
    given(subprocess.run([*HIDE, "true"]).returncode == 0, "no user namespace can be made")
    os.execvp(HIDE[0], [*HIDE, sys.executable, "-B", __file__, "hidden"])

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    mount = c.mount()
    (mount / "file").write_text("bytes")
    children = lambda: "".join(it.read_text() for it in Path(f"/proc/{c.mounts[mount].pid}/task").glob("*/children")).split()
    given(within(30, children), "the mount has no guard")
    time.sleep(1)
    os.kill(int(children()[0]), signal.SIGUSR1)
    try:
        for _ in range(500):
            promise((mount / "file").read_text() == "bytes", "a read gave other bytes")
    except OSError as error:
        promise(False, f"a read gave {error}")
