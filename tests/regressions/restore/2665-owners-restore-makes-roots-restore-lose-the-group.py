"""Owed (H1, H7): `restore --at` gives a directory its group and mode of that time, unless somebody has changed them since.

Instead, once its owner, who is not in its group, has restored it and so got her own group, that counts as a chown and a
chmod. Root's restore then shuts the group out too, with exit code 0.

With CONTROL=1 only root restores.
"""

import os

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1001:1001", c.root / "alice")
    alice = "--cluster", c.root / "alice"
    c.run("mkdir", "/home"), c.run("chown", "1001:1001", "/home")
    c.run(*alice, "mkdir", "/home/site"), c.run(*alice, "put", "-", "/home/site/page", data=b"text")
    c.run("chown", "1001:33", "/home/site"), c.run("chmod", "2750", "/home/site")
    c.run("mkdir", "/mark")
    then = c.json("stat", "/mark")["ctime"]
    c.run(*alice, "rm", "-r", "/home/site")
    if os.environ.get("CONTROL") != "1":
        done = c.attempt(*alice, "restore", "/home/site")
        promise(done.returncode == 1 and b"another group" in done.stderr, "her restore passed for exact")
        c.run("rm", "-r", "/home/site")
    c.run("restore", "--at", then, "/home/site")
    stat = (c.mount() / "home/site").stat()
    group, mode = stat.st_gid, stat.st_mode & 0o7777
    promise(
        (group, mode) == (33, 0o2750), f"it had group 33 and mode 2750, and root gets it back with {group} and {mode:o}"
    )
