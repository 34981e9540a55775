#!/usr/bin/env python3
"""Owed: the same as in 835-many-prefetchers-stop-all-reads-of-a-mount.py, by a mount that cannot reach `fusectl`, as in a rootless container."""
from rig import *

HIDE = ["unshare", "--map-root-user", "--mount", "sh", "-c", 'mount -t tmpfs none /sys/fs/fuse/connections && exec "$@"', "sh"]

if subprocess.run([*HIDE, "true"]).returncode != 0:
    leave(0, "no user namespace can be made here, and so no such mount")
os.execvp(HIDE[0], [*HIDE, sys.executable, "-B", Path(__file__).with_name("835-many-prefetchers-stop-all-reads-of-a-mount.py")])
