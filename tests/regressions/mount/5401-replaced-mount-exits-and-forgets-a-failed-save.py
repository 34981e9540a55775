"""M31: "`job > tmp; mv tmp final` is safe across [a replacement]"; mounting.md: "as safe as on one mount".
semantics.md: "A mount does not rename what a failed save has left", for an hour if the writer has exited without hearing of it.

The job's last save fails in a cut, at its exit, so it ends with 0. Only the replaced mount knows that, and it exits two seconds later.
After the cut, `mv` puts the half that was saved earlier in the place of the good file.
"""

import os
import subprocess
import sys
import time

from replacing import Replacements
from rig import Cluster, given, promise, within

JOB = """
import os, sys
file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
os.write(file, b"first half, ")
os.fsync(file)
os.write(file, b"second half")
print(flush=True)
sys.stdin.read()
"""

with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16) as c:
    mnt = c.mount("west")
    (mnt / "final").write_text("the last good result")
    job = subprocess.Popen([sys.executable, "-c", JOB, mnt / "tmp"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    with Replacements(c, mnt, "west") as replacements:
        job.stdout.readline()
        if not os.environ.get("CONTROL"):
            replacements.begin()
        c.dev("cut", "west")
        time.sleep(8)
        job.stdin.close()
        given(job.wait(60) == 0, "the job failed")
        within(15, lambda: c.mounts[mnt].poll() is not None)
        c.dev("heal")
        given(
            within(40, lambda: subprocess.run(["touch", mnt / "probe"], stderr=subprocess.DEVNULL).returncode == 0),
            "the cut did not end",
        )
        replacements.finish()
        within(15, lambda: c.mounts[mnt].poll() is not None)
        moved = subprocess.run(["mv", mnt / "tmp", mnt / "final"], stderr=subprocess.DEVNULL).returncode
        final = c.run("cat", "/final")
        promise(
            final in (b"the last good result", b"first half, second half"),
            f"the job exited with 0, mv with {moved}, and final holds {final}",
        )
