"""A second import puts new files into a directory of mode 700 that still belongs to the source's former owner.

Owed: I1, a directory "is closed to others until it is filled", and I3, an import "gives nobody a right that the source withheld".
A directory whose source has changed hands is given to its new owner before anything is put in it, unless its mode is exactly 700, which
is taken for "already closed". So the former owner can read the new files while the run lasts, and for good if it is killed.

With CONTROL=1 the mode is 750.
"""

import os
import subprocess

from rig import BINARY, Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 2) as c:
    c.run("issue", c.dir, "user:1001:1001", c.root / "former.toml")
    home = c.root / "source" / "home"
    home.mkdir(parents=True)
    home.parent.chmod(0o755)
    home.chmod(0o750 if CONTROL else 0o700)
    os.chown(home, 1001, 1001)
    c.run("import", home.parent, "/t")

    os.chown(home, 1002, 1002)
    os.umask(0o022)
    for n in range(20_000):
        (home / str(n)).write_bytes(b"secret")
        os.chown(home / str(n), 1002, 1002)
    run = subprocess.Popen([BINARY, "import", home.parent, "/t"], env=c.env(), stdout=subprocess.DEVNULL)
    while not (names := c.run("ls", "/t/home").decode().split()) and run.poll() is None:
        pass
    run.kill()
    given(run.wait() < 0, "the run was over before it was killed")
    read = c.attempt("cat", f"/t/home/{names[0]}", "--cluster", c.root / "former.toml")
    promise(read.stdout != b"secret", "the former owner reads a file that the source never let it read")
    given(b"denied" in read.stderr, read.stderr)
