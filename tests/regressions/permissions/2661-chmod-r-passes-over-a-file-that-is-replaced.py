"""Owed (C4): `chmod -R` changes all that is below its path.

Instead it exits with 0 and leaves open a file that `sed -i`, an editor or rsync has replaced after the command began, though
long before it came to that directory. The name was there all the time, and the new file has the mode of the old one.

The command is paused only so that the edit surely falls into its run. With CONTROL=1 the file is edited in place.
"""

import os
import signal
import subprocess

from rig import BINARY, Cluster, given, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    os.umask(0o022)
    mount, deep = c.mount(), "tree" + "/d" * 150
    c.run("mkdir", "-p", f"/{deep}")
    (file := mount / deep / "config").write_text("secret 1\n")
    is_open = lambda path: path.stat().st_mode & 0o004

    chmod = subprocess.Popen([BINARY, "chmod", "-R", "go-r", "/tree"], env=c.env())
    try:
        while chmod.poll() is None and is_open(mount / "tree/d"):
            pass
        chmod.send_signal(signal.SIGSTOP)
        if os.environ.get("CONTROL") == "1":
            file.write_text("secret 2\n")
        else:
            subprocess.run(["sed", "-i", "s/1/2/", file], check=True)
        given(is_open(file.parent.parent), "the command had come too far before the edit")
        chmod.send_signal(signal.SIGCONT)
        given(chmod.wait(40) == 0, "the command failed")
    finally:
        chmod.kill()
    c.run("issue", c.dir, "user:1002:1002", c.root / "bob")
    read = c.attempt("--cluster", c.root / "bob", "cat", f"/{deep}/config").stdout
    promise(
        not is_open(file),
        f"chmod -R go-r exited with 0, the mode is {file.stat().st_mode & 0o777:o}, and a stranger reads {read}",
    )
