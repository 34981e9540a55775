"""Owed (P7b, M4, P3, D2): a new open shows the last save, and a saved file can be appended to. That goes for a file that is bound into a container, too.

Instead a bind mount of one file stays at the version of that moment. New opens read old bytes with no error, and each open to write gives ESTALE.
A bind mount of the file's directory works.
"""

import os
import subprocess
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    mount, inside, wrong = c.mount(), c.root / "inside", []
    c.run("mkdir", "/app")
    c.run("put", "-", "/app/settings", data=b"old\n")
    inside.mkdir()
    (inside / "settings").touch()
    source, target = (mount / "app", inside) if CONTROL else (mount / "app/settings", inside / "settings")
    given(subprocess.run(["mount", "--bind", source, target]).returncode == 0, "no bind mount")
    try:
        (mount / "app/settings").write_bytes(b"new\n")
        time.sleep(3)
        if (read := (inside / "settings").read_bytes()) != b"new\n":
            wrong.append(f"3 s after a rewrite on the same mount, a new open read {read}")
        with open(inside / "settings", "ab") as file:
            file.write(b"more\n")
    except OSError as error:
        wrong.append(f"an open gave {error.strerror}")
    finally:
        subprocess.run(["umount", "-l", target])
    promise(not wrong, "; ".join(wrong))
