"""Owed (X2, I3; security.md: a write is not steered by a stranger's link in a sticky directory that all may write).

Instead, a user makes the link `/projects` to a colleague's private directory, and root's `import SOURCE /projects` gives that
directory the source's owner and mode. The user then reads the colleague's files.

With CONTROL=1 there is no link.
"""

import os

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1003:100", c.root / "eve")
    eve = lambda *command: c.attempt("--cluster", c.root / "eve", *command)
    c.run("mkdir", "-m", "700", "/alice"), c.run("put", "-", "/alice/notes", data=b"private")
    c.run("chown", "-R", "1001:2000", "/alice")
    given(eve("cat", "/alice/notes").returncode == 1, "the stranger could read it before")
    if not CONTROL:
        given(eve("ln", "-s", "/alice", "/projects").returncode == 0, "the user could make no link")
    (source := c.root / "projects").mkdir(), (source / "file").write_text("imported")
    code = c.attempt("import", source, "/projects").returncode
    read, there = eve("cat", "/alice/notes").stdout, c.run("ls", "/alice").split()
    promise(
        (read, there) == (b"", [b"notes"]),
        f"import exits with {code}, /alice holds {there}, and the stranger reads {read}",
    )
