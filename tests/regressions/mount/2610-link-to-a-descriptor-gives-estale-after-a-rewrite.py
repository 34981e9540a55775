"""Owed (M7, D2, P7b): a descriptor that is opened again keeps its version, and an open through a bind mount never gets old bytes in silence.

Instead the mount tells the two apart by whether the path begins with /proc/ or /dev/. A symbolic link to /dev/fd/N, as is made for a program
that needs a suffix, gives ESTALE once the file has been rewritten. And a file that is bound below /dev/shm opens its old version.

CONTROL=1: the descriptor is opened as /dev/fd/N, and the bound file by a relative path.
"""

import contextlib
import os
import subprocess
import tempfile
from pathlib import Path

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    here, there, wrong = c.mount(), c.mount(), []
    (there / "f").write_bytes(b"old"), (there / "g").write_bytes(b"old")
    descriptor = Path(f"/dev/fd/{os.open(here / 'f', os.O_RDONLY)}")
    (c.root / "input.csv").symlink_to(descriptor)
    (there / "f").write_bytes(b"new")
    try:
        os.open(descriptor if CONTROL else "input.csv", os.O_RDONLY, dir_fd=os.open(c.root, os.O_RDONLY))
    except OSError as error:
        wrong.append(f"a link to {descriptor}: {error.strerror}")

    with tempfile.NamedTemporaryFile(dir="/dev/shm") as bound:
        given(subprocess.run(["mount", "--bind", here / "g", bound.name]).returncode == 0, "no bind mount")
        try:
            os.chdir("/dev/shm"), os.open(bound.name, os.O_RDONLY), (there / "g").write_bytes(b"new")
            with contextlib.suppress(OSError):
                if Path(os.path.basename(bound.name) if CONTROL else bound.name).read_bytes() == b"old":
                    wrong.append("a new open of a file that is bound below /dev/shm read its old version")
        finally:
            subprocess.run(["umount", "-l", bound.name])
    promise(not wrong, "; ".join(wrong))
    print("held")
