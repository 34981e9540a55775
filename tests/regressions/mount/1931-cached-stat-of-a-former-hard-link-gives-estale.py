"""R6, D2: with `--cache`, what a mount has changed its processes see at once, and tar works as on a local disk.

Instead `tar --remove-files`, having removed one name of a linked file, gets ESTALE from a `stat` of the other name.
It leaves that name out of the archive and exits with 2. There is one mount, one process and no fault.
"""

import os
import subprocess
import tarfile

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    point = c.mount("east", *(() if os.environ.get("CONTROL") else ("--cache", "60s")))
    source = c.root / "source"
    (source / "a/b").mkdir(parents=True)
    for n, size in enumerate([0, 10, 1024, 1025, 70000, 5 << 20]):
        (source / f"z{n}").write_bytes(os.urandom(size))
        (source / f"a/z{n}").write_bytes(os.urandom(size))
        os.link(source / f"z{n}", source / f"a/b/z{n}")
    (source / "padding").write_bytes(bytes(12 << 20))
    # After an absolute link, tar looks at each file before it links it.
    (source / "absolute").symlink_to("/nowhere")
    order = ["absolute", "padding", *(f"z{n}" for n in range(6)), "a"]
    names = {f"e/{path.relative_to(source)}" for path in source.rglob("*")}
    for turn in range(4):
        work = point / str(turn)
        (work / "e").mkdir(parents=True)
        subprocess.run(["tar", "-C", source, "--format=posix", "-cf", work / "in.tar", *order], check=True)
        given(subprocess.run(["tar", "-C", "e", "-xf", "in.tar"], cwd=work).returncode == 0, "tar could not unpack")
        done = subprocess.run(
            ["tar", "-cf", "out.tar", "--remove-files", "e"], cwd=work, capture_output=True, text=True
        )
        with tarfile.open(work / "out.tar") as archive:
            missing = sorted(names - set(archive.getnames()))
        promise(done.returncode == 0 and not missing, f"turn {turn}: the archive lacks {missing}: {done.stderr[:50]!r}")
