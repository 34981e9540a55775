"""Owed (O6, P6d): `retire-region` refuses what would break a promise, or says so.

Instead, the files of a policy that names only the leaving region go from two regions to one, and the command says only that the
region can be switched off. CONTROL=1 has the policy name the region that stays.
"""

import os

from rig import Cluster, promise, within

with Cluster("--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2, "--rtt", 10) as c:
    c.run("mkdir", "/archive")
    c.run("policy", "set", "/archive", "--regions", "west" if os.environ.get("CONTROL") else "north")
    c.run("put", "-", "/archive/file", data=os.urandom(5000))
    c.run("sync", "--contents", "/archive")
    done = c.attempt("admin", "retire-region", "north")
    said = (done.stdout + done.stderr).decode().strip()
    regions = lambda: c.json("stat", "/archive/file").get("regions", [])
    promise(
        done.returncode or "/archive" in said or within(10, lambda: len(regions()) > 1),
        f"the file is now in {regions()} alone, and the command says {said!r}",
    )
