"""M3, and semantics.md "Streams and logs": "A stream follows its file when that is moved."

A job writes a header and a body, and fills in the header at the end. Another mount renames the file meanwhile, and
nobody else writes to it. The job exits with 0, and the file lacks both its header and its last part.

CONTROL=1: the job does not go back to its header.
"""

import os
import subprocess
import sys

from rig import Cluster, given, promise, within

JOB = """
import os
os.write(1, b"....first,")
input()
os.write(1, b"last")
if not os.environ.get("CONTROL"):
    os.pwrite(1, b"HEAD", 0)
"""

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    here, there = c.mount(), c.mount()
    # Another client cannot move a stream that has created or emptied its file.
    c.run("put", "-", "/out")
    job = subprocess.Popen(
        [sys.executable, "-c", JOB], stdin=subprocess.PIPE, stdout=(out := os.open(here / "out", os.O_WRONLY))
    )
    os.close(out)
    given(within(20, lambda: (there / "out").read_bytes()), "the stream was not saved as it grew")
    os.rename(there / "out", there / "moved")
    job.communicate(b"\n")
    given(job.returncode == 0, "the job failed")
    owed = b"....first,last" if os.environ.get("CONTROL") else b"HEADfirst,last"
    promise(
        within(5, lambda: c.run("cat", "/moved") == owed),
        f"the job exited with 0, and its file holds {c.run('cat', '/moved')}",
    )
