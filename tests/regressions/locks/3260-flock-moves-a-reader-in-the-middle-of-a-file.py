"""Owed (M7, P3): a reader that has no part in a lock keeps its version.

Instead, `flock 4` in one job moves the input of another job, which their parent had opened and closed. Its `cat` gives half of each version.
CONTROL=1: the job takes no lock.
"""

import os
import subprocess

from rig import Cluster, given, promise

OLD, NEW = b"a" * 2_000_000, b"b" * 2_000_000
LOCK = "true" if os.environ.get("CONTROL") == "1" else "flock 4"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    m = c.mount()
    c.run("put", "-", "/f", data=OLD)
    with open(m / "f") as f:
        cat = subprocess.Popen(["cat"], stdin=f, stdout=-1)
    got = cat.stdout.read(10)
    job = subprocess.Popen(["bash", "-c", f"exec 3<f 4<>f; echo; read; {LOCK}; exit $?"], cwd=m, stdin=-1, stdout=-1)
    given(job.stdout.readline(), "the job did not start")
    c.run("put", "--replace", "-", "/f", data=NEW)
    job.communicate(b"\n")
    got += cat.stdout.read()
    promise(got == OLD, f"cat gave {got.count(b'a')} old and {got.count(b'b')} new bytes, with status {cat.wait()}")

    c.run("put", "-", "/q", data=b"a\nb\nc\n")
    loop = "while read line; do echo $line; { flock 9 && echo taken > q; } 9>>q; done < q"
    lines = subprocess.run(["bash", "-c", loop], cwd=m, stdout=-1).stdout
    promise(lines == b"a\nb\nc\n", f"a loop that locks the file which it reads got {lines}")
