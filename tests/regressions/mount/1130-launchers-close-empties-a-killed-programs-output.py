#!/usr/bin/env python3
"""Owed (semantics.md, rule 2): a killed program's output holds what it has printed, whoever launched it.

Instead that was empty if the launcher had opened and closed the file, and the last version otherwise. Shells that are not installed are left out.
"""
from rig import *

LAUNCHER = """import subprocess, sys
with open("out", "w") as out:
    job = subprocess.Popen(sys.argv[1], shell=True, stdout=out)
job.wait()
"""
KILLED = "sh -c 'sleep 0.3; echo printed; kill -9 $$'"
LAUNCHERS = [[sys.executable, "-c", LAUNCHER, KILLED], ["ksh", "-c", f"true | {KILLED} > out"]]
LAUNCHERS += [[shell, "-c", f"{KILLED} > out"] for shell in ("bash", "dash", "zsh", "fish", "tcsh")]

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 1) as c:
    mount = c.mount()
    for command in [it for it in LAUNCHERS if shutil.which(it[0])]:
        (mount / "out").write_text("old")
        subprocess.run(command, cwd=mount, env={**os.environ, "HOME": str(c.root)}, capture_output=True)
        promise((found := c.run("cat", "/out")) == b"printed\n", f"under {command[0]} it holds {found}")
