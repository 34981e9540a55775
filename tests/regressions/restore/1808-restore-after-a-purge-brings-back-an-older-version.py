"""Owed (H1; `restore --help`): `restore` brings back the last removed or replaced version of a file.

Instead, once a quota has purged that version, it brings back an older one that another user had written, says nothing, and exits with 0.
"""

import os
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
FIRST, LAST = b"draft " * 1000, b"final " * 100_000

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:

    def user(uid):
        c.run("issue", c.dir, f"user:{uid}:{uid}", c.root / f"{uid}.toml")
        return "--cluster", c.root / f"{uid}.toml"

    one, other = user(1001), user(1002)
    c.run("mkdir", "/team"), c.run("chmod", "777", "/team"), c.run("quota", "set", "/team", "--bytes", 1_000_000)
    c.run(*one, "put", "-", "/team/report", data=FIRST), c.run(*one, "rm", "/team/report")
    c.run(*other, "put", "-", "/team/report", data=LAST), c.run(*other, "rm", "/team/report")
    time.sleep(2)
    # This needs the room of the last version. It may be refused.
    wrote = c.attempt(*other, "put", "-", "/team/unrelated", data=bytes(9 if CONTROL else 600_000))
    given(wrote.returncode in (0, 1), f"the put gave {wrote.stderr}")
    restored = c.attempt("restore", "/team/report")
    found = c.attempt("cat", "/team/report").stdout
    promise(
        found == (b"" if restored.returncode else LAST),
        f"restore exited with {restored.returncode} and said {restored.stdout + restored.stderr}, and the file begins with {found[:5]}, not {LAST[:5]}",
    )
    print("held")
