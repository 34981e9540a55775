"""import.md: "after a kill or an outage, run the same command again", and `--verify` "reads every copy back ... and copies
again one that was skipped and differs". I2: after a run that exits with 0, every entry is there with its bytes.

The primary is lost before an import's bytes have been copied abroad. After the promotion the same import exits with 0, and the
files cannot be read. With --verify it stops at them, and says "retry" for ever. The source is whole all along.
"""

import os
import time

from rig import Cluster, promise

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4) as c:
    source, west = c.root / "source", [f"west-storage-{n}" for n in (1, 2, 3)]
    source.mkdir()
    (source / "f").write_bytes(os.urandom(5000))
    stopped = [] if os.environ.get("CONTROL") else west
    c.kill(*stopped)
    c.run("import", source, "/copy")
    c.run("sync", *([] if stopped else ["--contents"]), region="west")
    c.kill(*(f"east-{kind}-{n}" for kind in ("meta", "storage") for n in (1, 2, 3)))
    time.sleep(3)
    c.run("admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes", region="west")
    c.start(*stopped)
    ends = [
        c.attempt("import", source, "/copy", "--timeout", "10s", *flags, region="west").returncode
        for flags in ([], ["--verify"], ["--verify"])
    ]
    promise(
        c.attempt("cat", "/copy/f", "--timeout", "5s", region="west").stdout == (source / "f").read_bytes(),
        f"a plain run and two with --verify exit with {ends}, and the copy cannot be read",
    )
