"""M31: "`mount --replace` fails no call of a running job, but for Linux's `EXDEV` between the two mounts".

A job has made three files and still has them open when the mount is replaced. By their absolute paths they no longer exist: it cannot
read its temporary file, `chmod` its next result, or remove its lock file. That lock file then stays, and shuts every later job out.
"""

import os
import subprocess
import tempfile

from rig import BINARY, Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    mnt, new, failed = c.mount(), None, []
    lock = os.open(mnt / "lock", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    result, result_path = tempfile.mkstemp(dir=mnt)
    scratch = tempfile.NamedTemporaryFile(dir=mnt, buffering=0, delete=False)
    scratch.write(b"input")
    try:
        if not os.environ.get("CONTROL"):
            before = os.stat(mnt).st_dev
            new = subprocess.Popen([BINARY, "mount", "--replace", mnt], env=c.env(), stdout=subprocess.DEVNULL)
            given(within(30, lambda: os.stat(mnt).st_dev != before), "the next mount did not come up")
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
    finally:
        if new:
            new.kill()
            subprocess.run(["umount", "-l", mnt])
