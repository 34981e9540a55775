"""import.md: the command "makes /projects a copy of that tree", and "after a kill or an outage, run the same command again".

To replace a file by a hard link, an import makes the link under a name `.import-...` and renames it. If it is killed in
between, a later run exits with 0, lists nothing, and can leave that name in the user's directory, with the file's bytes.
"""

import os
import subprocess

from rig import BINARY, Cluster, promise

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 150) as c:
    source = c.root / "source"
    source.mkdir()
    for n in range(200):
        (source / f"{n}a").touch()
        os.link(source / f"{n}a", source / f"{n}b")
    c.run("import", source, "/copy")
    strays = lambda: set(c.run("ls", "-a", "/copy").decode().split()) - set(os.listdir(source))
    for attempt in range(5):
        for n in range(200):
            (source / f"{n}a").write_text(f"version {attempt}")
        if not os.environ.get("CONTROL"):
            first = subprocess.Popen([BINARY, "import", source, "/copy"], env=c.env("west"), stdout=subprocess.DEVNULL)
            while first.poll() is None and not strays():
                pass
            first.kill()
            first.wait()
            c.run("sync", region="west")
        c.run("import", source, "/copy")
        promise(
            not strays(),
            f"after a run that exits with 0 the copy has {len(strays())} names that the source never had, such as {min(strays(), default='')}",
        )
