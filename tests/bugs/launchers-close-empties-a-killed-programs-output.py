#!/usr/bin/env python3
"""Owed (M2): a program that is killed leaves the last version of the file that is its output.

Instead the file is empty if another process opened it, and closed it once the program had started. Shells that are not installed are left out.
"""
from rig import *

LAUNCHER = """import subprocess
with open("out", "w") as out:
    job = subprocess.Popen(["sleep", "60"], stdout=out)
job.kill(), job.wait()
"""
KILLED = "sh -c 'sleep 0.3; kill -9 $$'"
LAUNCHERS = [[sys.executable, "-c", LAUNCHER], ["fish", "-c", f"{KILLED} > out"], ["ksh", "-c", f"true | {KILLED} > out"]]

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 1) as c:
    mount = c.mount()

    def leaves_last_version(command):
        (mount / "out").write_text("old")
        subprocess.run(command, cwd=mount, env={**os.environ, "HOME": str(c.root)}, capture_output=True)
        return c.run("cat", "/out") == b"old"

    given(leaves_last_version(["bash", "-c", f"{KILLED} > out"]), "bash's redirection does it too")
    emptied = [Path(it[0]).name for it in LAUNCHERS if shutil.which(it[0]) and not leaves_last_version(it)]
    promise(not emptied, f"the program was killed, and the last version is gone under {emptied}")
