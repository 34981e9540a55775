"""Owed (X12, H1): a restore gives nobody a right that they did not have, and brings back what was there.

Instead, `restore` finds the file in the right removed directory, but makes that again with the permissions of whatever had
its path when the file was removed. If a directory above has been moved since, that is another directory, or none. So a
private file becomes readable by all, or its owner is shut out, with exit code 0.

With CONTROL=1 the moves come before the removals.
"""

import os

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1001:1001", c.root / "alice")
    alice = "--cluster", c.root / "alice"
    for top in "/current", "/next", "/home":
        c.run("mkdir", "-p", f"{top}/keys"), c.run("put", "-", f"{top}/keys/f", data=top.encode())
        c.run("chmod", "755", top, f"{top}/keys"), c.run("chmod", "644", f"{top}/keys/f")
    c.run("chmod", "700", "/next/keys"), c.run("chown", "-R", "1001:1001", "/home")
    given(c.attempt(*alice, "cat", "/next/keys/f").returncode == 1, "she could read it before")
    if not CONTROL:
        c.run("rm", "-r", "/next/keys", "/home/keys")
    c.run("mv", "/current", "/previous"), c.run("mv", "/next", "/current"), c.run("mv", "/home", "/users")
    if CONTROL:
        c.run("rm", "-r", "/current/keys", "/users/keys")
    c.run("restore", "/current/keys/f"), c.run("restore", "/users/keys/f")
    secret, own = (c.attempt(*alice, "cat", f"{top}/keys/f").stdout for top in ("/current", "/users"))
    promise((secret, own) == (b"", b"/home"), f"she reads {secret} of root's private file, and {own} of her own")
