"""Owed (M2): a writer that does not finish never leaves half of a private file under the name.

Instead, it does if the writer exits with an error.
"""

import subprocess
import sys

from rig import Cluster, given, promise

WRITER = """
import os, signal
file = os.open("f", os.O_WRONLY | os.O_TRUNC)
os.write(file, b"half")
os._exit(1)
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    ((mount := c.mount()) / "f").write_text("old")
    given(subprocess.run([sys.executable, "-c", WRITER], cwd=mount).returncode == 1, "the writer ended otherwise")
    promise((left := c.run("cat", "/f")) == b"old", f"the file holds {left}")
