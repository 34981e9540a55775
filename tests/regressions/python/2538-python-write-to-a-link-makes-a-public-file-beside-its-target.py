"""Owed (Y11, C5: a replaced file keeps its mode): new bytes for a path that shows a file of mode 600 are not open to others.

Instead, if the path ends in a symbolic link, which `info`, reads, appends and `chmod` follow, mode `w` and `put --replace` put a file of mode 644 in the link's place.
The file that it led to keeps its old bytes. The control writes to the file's own name.
"""

import os

import fsspec
from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

os.umask(0o022)
with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    fs, wrongs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml")), []
    for name, write in (
        ("python", fs.pipe_file),
        ("put", lambda path, data: c.run("put", "--replace", "-", path, data=data)),
    ):
        fs.pipe_file(f"/{name}", b"old secret")
        fs.chmod(f"/{name}", 0o600)
        fs.symlink(name, f"/{name}.link")
        path = f"/{name}" if CONTROL else f"/{name}.link"
        given(fs.info(path)["mode"] == 0o600, "the path does not show a private file")
        write(path, b"new secret")
        if (mode := fs.info(path)["mode"]) != 0o600:
            wrongs.append(f"{path} went from mode 600 to {mode:o}, and /{name} has {fs.cat_file(f'/{name}')}")
    promise(not wrongs, "; ".join(wrongs))
