"""Owed (I6; import.md): `export` "leaves what is only there", and a killed run is finished by the next.

Instead, a run that closes a directory takes every directory below it, and has their owners and modes only in memory. If it is killed
then, one that is only local stays root's with mode 1700, and no later run gives it back.

With CONTROL=1 the run is not killed.
"""

import os
import subprocess

from rig import BINARY, Cluster, given, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    local = c.root / "copy"
    c.run("mkdir", "-p", "/project/d"), c.run("chmod", "755", "/project/d"), c.run("export", "/project", local)
    own = local / "d/own"
    own.mkdir(), own.chmod(0o755), os.chown(own, 1000, 1000)
    for number in range(50_000):
        (own / str(number)).touch()
    c.run("chmod", "750", "/project/d")
    run = subprocess.Popen([BINARY, "export", "/project", local], env=c.env(), stdout=subprocess.DEVNULL)
    if os.environ.get("CONTROL") != "1":
        while run.poll() is None and own.stat().st_uid == 1000:
            pass
        run.kill()
    given(run.wait() in (0, -9), "the export has failed")
    c.run("export", "/project", local)
    found = (own.stat().st_uid, f"{own.stat().st_mode & 0o7777:o}", len(os.listdir(own)))
    promise(found == (1000, "755", 50_000), f"a local directory of 1000, with mode 755 and 50,000 files, has {found}")
