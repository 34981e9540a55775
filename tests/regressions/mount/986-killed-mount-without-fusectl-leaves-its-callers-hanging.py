#!/usr/bin/env python3
"""Owed: the same as in 892-killed-mount-leaves-its-callers-hanging.py, by a mount that cannot reach `fusectl`, as in a rootless container."""
from rig import *

HIDE = ["unshare", "--map-root-user", "--mount", "sh", "-c", 'mount -t tmpfs none /sys/fs/fuse/connections && exec "$@"', "sh"]

given(subprocess.run([*HIDE, "true"]).returncode == 0, "no user namespace can be made")
os.execvp(HIDE[0], [*HIDE, sys.executable, "-B", Path(__file__).with_name("892-killed-mount-leaves-its-callers-hanging.py")])
