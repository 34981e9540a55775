"""Owed (H1, G9, E3): `restore` brings back each removed file, also where its directory has gone.

Instead, the first restore makes the directory again with another owner or group, since its user cannot give it the old ones. Every later
restore from it then takes that for a stranger's directory, and says "not permitted": to the same user, in the same command, and to root.

With CONTROL=1 the directories have the restorer's own owner and group.
"""

import os

from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1001:1001:2000", c.root / "alice")
    alice, failed = ("--cluster", c.root / "alice"), []
    # A colleague's directory in a team's tree, and her own after root's `chown alice`.
    for top, owner, mode in ("/team", "1002:2000", "2775"), ("/home", "1001:0", "755"):
        (
            c.run("mkdir", "-p", f"{top}/d"),
            c.run("chown", "-R", "1001:2000" if CONTROL else owner, top),
            c.run("chmod", "-R", mode, top),
        )
        files = [f"{top}/d/{name}" for name in "ab"]
        for path in files:
            c.run(*alice, "put", "-", path, data=b"hers")
        c.run(*alice, "rm", "-r", f"{top}/d")
        said = c.attempt(*alice, "restore", *files).stderr.decode().strip()
        failed += [said for path in files if c.attempt(*alice, "cat", path).stdout != b"hers"]
    promise(not failed, f"her own files did not come back: {failed}")
