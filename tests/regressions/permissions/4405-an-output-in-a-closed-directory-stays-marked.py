"""Owed (M24): an output can be moved once its last descriptor has gone and all of it is saved.

Instead, if one user's mount may not search the directory at that moment, the output keeps its mark for good.
"""

import subprocess

from rig import Cluster, given, promise, within

JOB = "mkdir d; exec 3> d/output; /bin/echo whole >&3; chmod 0 d; exec 3>&-; sleep 2; chmod 755 d"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("issue", c.dir, "user:7:7", credential := c.root / "user.toml")
    c.mount().chmod(0o777)
    subprocess.run(["sh", "-ec", JOB], cwd=c.mount("east", "--cluster", credential), check=True)
    given(c.run("cat", "/d/output") == b"whole\n", "the output was not saved")
    promise(within(5, lambda: c.attempt("mv", "/d/output", "/final").returncode == 0), "it cannot be moved")
