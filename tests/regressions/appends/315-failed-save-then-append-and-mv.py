#!/usr/bin/env python3
"""Owed (semantics.md, "Errors"): `job > tmp && echo end >> tmp && mv tmp final` never harms `final`.

Instead the append made the mount forget that the job's save had failed, and `final` was left with only the last line.
"""
from rig import *

JOB = """"$0" -c 'print("x" * 9999)'"""

def run(name, line):
    return subprocess.Popen(["bash", "-c", line, sys.executable], cwd=mount / name, stderr=subprocess.DEVNULL)

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount, storage = c.mount("east", "--spool", c.root, "--timeout", "6s"), [it["name"] for it in c.nodes(role="storage")]
    names = {"free": None, "empty": "", "stale": "stale"}
    for name, text in names.items():
        (mount / name).mkdir(), (mount / name / "final").write_text("good")
        text is None or (mount / name / "tmp").write_text(text)
    c.kill(*storage)
    given(not any([job.wait() for job in [run(name, f"{JOB} > tmp && echo end >> tmp") for name in names]]), "a job failed")
    [run(name, "mv tmp final").wait() for name in names]
    harmed = [name for name in names if (mount / name / "final").read_text() != "good"]
    promise(not harmed, f"a good file was replaced where the temporary name had been {harmed}")
    stuck = [name for name in names if run(name, "echo new > tmp && echo end >> tmp && mv tmp final").wait()]
    promise(not stuck, f"a file that was written again could not be moved: {stuck}")
