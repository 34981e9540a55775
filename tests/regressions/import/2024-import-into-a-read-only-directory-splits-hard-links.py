"""I3, I4: hard links are "kept among the names that one run or part imports", and what cannot be kept is listed.

An ordinary user imports a tree again, which has got new hard links, one of them in a directory of mode 555. The run exits with 0
and lists nothing, but the names have become separate files, each with a copy of the bytes.
"""

import os

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    user = c.root / "user.toml"
    c.run("issue", c.dir, "user:1000:1000", user)
    c.run("mkdir", "/home")
    c.run("chown", "1000:1000", "/home")
    source = c.root / "source"
    dirs = [source / str(n) for n in range(4)]
    for each in [source, *dirs]:
        each.mkdir()
        os.chown(each, 1000, 1000)
        each.chmod(0o555 if each == dirs[0] and not os.environ.get("CONTROL") else 0o755)
    c.run("--cluster", user, "import", source, "/home/copy")
    (dirs[0] / "f").write_bytes(b"x" * 5000)
    os.chown(dirs[0] / "f", 1000, 1000)
    for each in dirs[1:]:
        os.link(dirs[0] / "f", each / "f")
    report = c.json("--cluster", user, "import", source, "/home/copy")
    copy = c.mount() / "home/copy"
    files = {(copy / each.name / "f").stat().st_ino for each in dirs}
    promise(
        len(files) == 1,
        f"four names of one file have become {len(files)} files; listed as not kept: {report['not_kept']}",
    )
