"""Owed (I6, B4): `export` gives nobody a right that the original withheld.

Instead a local directory keeps its earlier owner until all below it has been copied. So after a private directory has changed hands,
its former owner reads the new owner's files during the next export, and for good if that run is interrupted.
"""

import os
import subprocess

from rig import BINARY, Cluster, given, promise, within

ALICE, BOB = 7101, 7102
CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.root.chmod(0o755)
    vault = c.root / "vault"
    c.run("mkdir", "-p", "/projects/p7")
    c.run("chmod", "700", "/projects/p7")
    c.run("chown", f"{ALICE}:{ALICE}", "/projects/p7")
    if not CONTROL:
        c.run("export", "/projects", vault)

    c.run("chown", f"{BOB}:{BOB}", "/projects/p7")
    c.run("put", "-", "/projects/p7/notes", data=b"for Bob alone")
    c.run("put", "-", "/projects/p7/model", data=os.urandom(3_000_000))
    c.run("chown", "-R", f"{BOB}:{BOB}", "/projects/p7")

    c.kill(
        *(it["name"] for it in c.nodes() if "storage" in it["name"])
    )  # so that the run takes long, as one of a large tree does
    export = subprocess.Popen([BINARY, "export", "/projects", vault], env=c.env(), stdout=subprocess.DEVNULL)
    try:
        given(within(20, (vault / "p7/notes").exists), "the small file was not copied")
        command = ["setpriv", f"--reuid={ALICE}", f"--regid={ALICE}", "--clear-groups", "cat", vault / "p7/notes"]
        during = subprocess.run(command, capture_output=True).stdout
    finally:
        export.terminate()
        export.wait()
    after = subprocess.run(command, capture_output=True).stdout
    promise(
        not during and not after,
        f"the former owner reads {during!r} during the run, and {after!r} after it, in Bob's directory of mode 700",
    )
