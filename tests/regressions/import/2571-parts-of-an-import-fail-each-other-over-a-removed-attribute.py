"""Parts of an import that run together exit with 1 if a directory of the source has lost an extended attribute.

Owed: I3, the parts "together copy everything", and import.md, "the exit code is 0 if every entry is there". Each part removes the
attribute from each directory, and the slower is told that there is none. It lists the directory as not imported.

With CONTROL=1 the parts run one after another.
"""

import os
import subprocess

from rig import BINARY, Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 2) as c:
    dirs = [c.root / "source" / str(n) for n in range(100)]
    for _ in range(4):
        for path in dirs:
            path.mkdir(parents=True, exist_ok=True)
            os.setxattr(path, "user.state", b"running")
        c.run("import", c.root / "source", "/t")
        for path in dirs:
            os.removexattr(path, "user.state")
        c.run("sync", region="west")
        parts = []
        for n in (1, 2, 3):
            with open(c.root / f"{n}.log", "w") as log:
                parts.append(
                    subprocess.Popen(
                        [BINARY, "import", c.root / "source", "/t", "--part", f"{n}/3"],
                        env=c.env("west"),
                        stdout=log,
                        stderr=log,
                    )
                )
            if CONTROL:
                parts[-1].wait()
        failed = [
            (c.root / f"{n}.log").read_text().splitlines()[0] for n, part in enumerate(parts, 1) if part.wait() == 1
        ]
        promise(not failed, f"{len(failed)} of 3 parts exit with 1: {failed[:1]}")
