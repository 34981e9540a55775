"""M31: "`mount --replace` fails no call of a running job".

A job has made three files and still has them open when the mount is replaced. By their absolute paths they no longer exist: it cannot
read its temporary file, `chmod` its next result, or remove its lock file. That lock file then stays, and shuts every later job out.
"""

import os
import tempfile

from replacing import Replacements
from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    mnt, failed = c.mount(), []
    lock = os.open(mnt / "lock", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    result, result_path = tempfile.mkstemp(dir=mnt)
    scratch = tempfile.NamedTemporaryFile(dir=mnt, buffering=0, delete=False)
    scratch.write(b"input")
    with Replacements(c, mnt) as replacements:
        if not os.environ.get("CONTROL"):
            replacements.begin()
        for what, call in {
            "reading its temporary file": lambda: open(scratch.name).close(),
            "chmod of its result": lambda: os.chmod(result_path, 0o644),
            "removing its lock file": lambda: os.unlink(mnt / "lock"),
            "closing that": lambda: os.close(lock),
            "the next job's taking of the lock": lambda: open(mnt / "lock", "x").close(),
        }.items():
            try:
                call()
            except OSError as error:
                failed.append(f"{what}: {error.strerror}")
        os.close(result)
        scratch.close()
        promise(not failed, "; ".join(failed))
        replacements.finish()
