"""I2, I3: `import` makes PATH "a copy of that tree", "whatever had changed in the source", and lists what it could not keep.

Two names were hard links at the first run, and are separate files at the second (`cp -p a tmp; mv tmp b`). That run,
even with --verify, calls both unchanged and lists nothing. In the cluster they stay one file: neither can be changed
in place, and a chmod of one opens the other.
"""

import os
import shutil

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    source = c.root / "source"
    source.mkdir()
    (source / "a").write_bytes(b"x" * 5000)
    (source / "a").chmod(0o600)
    os.link(source / "a", source / "b")
    if not os.environ.get("CONTROL"):
        c.run("import", source, "/copy")
    shutil.copy2(source / "a", source / "tmp")
    os.rename(source / "tmp", source / "b")
    report = c.json("import", source, "/copy", "--verify")
    copy = c.mount() / "copy"
    (copy / "b").chmod(0o644)
    a = (copy / "a").stat()
    promise(
        report["not_kept"] or (a.st_nlink, a.st_mode & 0o777) == (1, 0o600),
        f"nothing was listed, but a has {a.st_nlink} links, and a chmod of b has given it mode {a.st_mode & 0o777:o}",
    )
