"""Owed (H1, H2): within the retention period a user can restore her removed files, and read them with `--at`.

Instead, if a file has another hard link in a directory that she cannot enter, as after root's `cp -al` into a private
backup, she is denied both. No right of hers was ever taken: she could read and write the file until she removed it.

With CONTROL=1 the backup's directory is open.
"""

import os

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    os.umask(0o022)
    c.run("issue", c.dir, "user:1001:1001", c.root / "alice")
    alice = "--cluster", c.root / "alice"
    c.run("mkdir", "/home", "/backup")
    c.run("chown", "1001:1001", "/home")
    c.run("chmod", "755" if os.environ.get("CONTROL") == "1" else "700", "/backup")
    c.run(*alice, "mkdir", "/home/results")
    for path in ("/home/thesis", "/home/results/run"):
        c.run(*alice, "put", "-", path, data=b"her work")
        c.run("ln", path, "/backup/" + os.path.basename(path))
    c.run("mkdir", "/mark")
    then = c.json("stat", "/mark")["ctime"]
    given(c.run(*alice, "cat", "--at", then, "/home/thesis") == b"her work", "she cannot read her own file")
    c.run(*alice, "rm", "-r", "/home/thesis", "/home/results")

    failures = []
    for command in (
        ("cat", "--at", then, "/home/thesis"),
        ("restore", "/home/thesis"),
        ("restore", "/home/results"),
        ("cat", "/home/results/run"),
    ):
        done = c.attempt(*alice, *command)
        given(done.returncode in (0, 1), f"{command}: exit {done.returncode}")
        if done.returncode:
            failures.append(f"{command[0]}: {done.stderr.decode().strip()}")
    promise(not failures, f"she cannot get her own files back: {failures}")
