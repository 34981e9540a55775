"""Owed (M8, M4): a stranger sees no unsaved bytes, and a saved file can be opened to write.

Instead, once a bind-mounted file has been renamed by its writer, a stranger reads its writer's draft, and later opens to write give ESTALE for good.
CONTROL=1: no rename.
"""

import os
import subprocess
import sys

from rig import Cluster, given, promise, within

WRITE = "import os, sys; f = os.open(sys.argv[1], os.O_RDWR); sys.argv[2:] and os.rename(*sys.argv[2:]); os.write(f, b'UNSAVED'); print(flush=True); sys.stdin.read()"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    m, bound, wrong = c.mount(), c.root / "bound", []
    c.run("put", "-", "/f", data=b"saved bytes"), c.run("chmod", "600", "/f"), bound.touch(), c.root.chmod(0o755)
    subprocess.run(["mount", "--bind", m / "f", bound], check=True)
    move = [] if os.environ.get("CONTROL") == "1" else [m / "f", m / "g"]
    try:
        writer = subprocess.Popen([sys.executable, "-c", WRITE, bound, *move], stdin=-1, stdout=-1)
        given(writer.stdout.readline(), "a bound file cannot be written")
        for user in 0, 1002:
            read = subprocess.run(["cat", bound], capture_output=True, user=user, group=user, cwd="/").stdout
            if b"UNSAVED" in read:
                wrong.append(f"a stranger with uid {user} read {read}")
        given(c.run("cat", "/g" if move else "/f") == b"saved bytes", "it was saved early")
        writer.communicate()
        if not within(
            3, lambda: subprocess.run(["sh", "-c", f"echo new > {bound}"], capture_output=True).returncode == 0
        ):
            wrong.append("with nothing open, it cannot be written any more")
        promise(not wrong, "; ".join(wrong))
    finally:
        subprocess.run(["umount", "-l", bound])
