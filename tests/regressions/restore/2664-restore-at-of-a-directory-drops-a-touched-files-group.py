"""Owed (H1, H7; history.md): a restored version has its file's owner and group, or the command names what differs.

Instead `restore --at DIR` copies a file that was touched after that time, where it could hand it over. If its owner is not
in its group, as with a web server's, it comes back closed to that group, with exit code 0.

With CONTROL=1 the file is not touched.
"""

import os

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1001:1001", c.root / "alice")
    alice, file = ("--cluster", c.root / "alice"), c.mount() / "home/site/page"
    c.run("mkdir", "/home"), c.run("chown", "1001:1001", "/home")
    c.run(*alice, "mkdir", "/home/site"), c.run(*alice, "put", "-", "/home/site/page", data=b"text")
    c.run("chown", "1001:33", "/home/site/page"), c.run("chmod", "640", "/home/site/page")
    c.run("mkdir", "/mark")
    then = c.json("stat", "/mark")["ctime"]
    if os.environ.get("CONTROL") != "1":
        os.utime(file)
    c.run(*alice, "rm", "-r", "/home/site")
    c.run(*alice, "restore", "--at", then, "/home/site")
    group, mode = file.stat().st_gid, file.stat().st_mode & 0o7777
    promise((group, mode) == (33, 0o640), f"it had group 33 and mode 640, and is back with {group} and {mode:o}")
    c.run(*alice, "mv", "/home/site/page", "/home/moved")
    done = c.attempt(*alice, "restore", "--at", then, "/home/site/page")
    promise(done.returncode == 1 and b"another group" in done.stderr, "a copy without the group passed for exact")
