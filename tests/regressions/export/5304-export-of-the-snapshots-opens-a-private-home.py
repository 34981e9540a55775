"""Owed (I6): `export` gives nobody a right that the original withheld. By N5 a snapshot is closed by the directories above its source.

Instead, `export /.snapshots LOCAL` makes LOCAL 555, and gives each snapshot's top the mode of its source alone.
So everybody reads the snapshot of a directory of mode 755 in a home of mode 700. `backup get /.snapshots` keeps them out.
"""

import os
import subprocess

from rig import Cluster, given, promise

ALICE, STRANGER = 7101, 7102
CONTROL = os.environ.get("CONTROL") == "1"


def as_stranger(*command: object) -> subprocess.CompletedProcess:
    return subprocess.run(
        ["setpriv", f"--reuid={STRANGER}", f"--regid={STRANGER}", "--clear-groups", *command], capture_output=True
    )


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.root.chmod(0o755)
    c.run("mkdir", "-p", "/users/alice/jobs")
    c.run("put", "-", "/users/alice/jobs/notes", data=b"private")
    c.run("chown", "-R", f"{ALICE}:{ALICE}", "/users/alice")
    c.run("chmod", "700", "/users/alice")
    for uid in (ALICE, STRANGER):
        c.run("issue", c.dir, f"user:{uid}:{uid}", c.root / f"{uid}.toml")
    c.run("--cluster", c.root / f"{ALICE}.toml", "snapshot", "create", "/users/alice/jobs", "work-v1")
    refused = c.attempt("--cluster", c.root / f"{STRANGER}.toml", "cat", "/.snapshots/work-v1/notes")
    given(refused.returncode == 1, "the stranger can read the original")

    vault = c.root / "vault"
    if CONTROL:
        c.run("backup", "create", c.root / "backup")
        c.run("backup", "get", c.root / "backup", "/.snapshots", "--to", vault)
    else:
        c.run("export", "/.snapshots", vault)
    given((vault / "work-v1/notes").read_bytes() == b"private", "the file was not copied")
    read = as_stranger("cat", vault / "work-v1/notes")
    promise(
        read.returncode != 0,
        f"a stranger reads {read.stdout!r} in the copy of /.snapshots/work-v1/notes, which the cluster refuses to that user",
    )
