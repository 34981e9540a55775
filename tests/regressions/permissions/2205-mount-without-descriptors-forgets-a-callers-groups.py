"""Owed (D4, X2, Q2): root's mount serves each user as themselves, with POSIX permissions, and load alone changes no answer.

Instead a mount that is short of descriptors takes a caller to be in no group. A member of a group that a file shuts out (mode 604) then
reads it. The spool may use three quarters of the mount's descriptors, and files in /proc that it keeps open take the rest. Needs root.
"""

import contextlib
import os
import resource
import subprocess
import threading
import time

from rig import Cluster, given, promise

LIMIT = 4096 if os.environ.get("CONTROL") == "1" else 512
given(os.geteuid() == 0, "needs root")

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 4, "--shards", 8) as c:
    c.root.chmod(0o755)
    mount = c.mount()
    resource.prlimit(c.mounts[mount].pid, resource.RLIMIT_NOFILE, (LIMIT, LIMIT))
    file = mount / "file"
    file.write_bytes(b"secret")
    os.chown(file, 0, 500)
    file.chmod(0o604)
    is_read = lambda: (
        subprocess.run(["cat", file], user=1001, group=1001, extra_groups=[500], capture_output=True).stdout
        == b"secret"
    )
    given(not is_read(), "the file is not closed to its group")

    def work(output):
        while True:
            with contextlib.suppress(OSError):
                os.path.exists(mount / "no/such")
                os.pwrite(output, b"x", 0)
            time.sleep(0.1)

    job = os.fork()
    if job == 0:
        try:
            outputs = [os.open(mount / f"out-{n}", os.O_CREAT | os.O_WRONLY) for n in range(340)]
            for output in outputs:
                os.ftruncate(output, 100)
            for output in outputs:
                threading.Thread(target=work, args=[output]).start()
            time.sleep(60)
        finally:
            os._exit(0)
    try:
        reads = [time.sleep(0.05) or is_read() for _ in range(200)]
    finally:
        os.kill(job, 9)
    promise(
        not any(reads),
        f"beside a job with 340 files and threads, {sum(reads)} of 200 reads got a file that is closed to the reader's group",
    )
