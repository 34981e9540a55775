"""Owed (W4, M7, O6): a quota purges nothing that is open, a reader keeps the version that it opened, and `admin replace` loses nothing.

Instead, a client goes on naming its open files to a metadata node that has been replaced, for as long as that one runs, and no purge asks
there. With no fault at all, a removal and a write in a full quota then erase a file that is open, and its `read` gives EIO.

CONTROL=1 adds the new node, and leaves `admin replace` out.
"""

import contextlib
import os
import signal
import subprocess
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
DATA, READERS = os.urandom(3_000_000), 6  # Each mount picks its node at random.

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", READERS * len(DATA))
    paths, readers = [f"/q/input{n}" for n in range(READERS)], []
    for path in paths:
        c.run("put", "-", path, data=DATA)
        command = ["sh", "-c", 'exec 3< "$0"; echo; read _; exec timeout -s KILL 20 cat <&3', f"{c.mount()}{path}"]
        pipe = subprocess.PIPE
        readers.append(subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, bufsize=0))
        given(readers[-1].stdout.readline(), "the file cannot be opened")
    time.sleep(3)
    replaced = c.nodes(role="meta")[:2]
    try:
        for old, new in zip(replaced, ("east-meta-4", "east-meta-5")):
            address = c.run("dev", "address", c.dir, "east").decode().strip()
            c.run("admin", "add", new, address, "--data-dir", f"../data/{new}"), c.start(new)
            if not CONTROL:
                c.run("admin", "replace", old["name"], new)
        time.sleep(10)
        c.run("rm", *paths)
        for n in range(READERS):  # These should be refused.
            c.attempt("put", "--timeout", "5s", "-", f"/q/output{n}", data=DATA)
        time.sleep(10)  # Purged blocks are erased in the background.
        for reader in readers:
            reader.stdin.write(b"\n")
        failed = [(len(read), error) for read, error in (it.communicate() for it in readers) if read != DATA]
        promise(not failed, f"{len(failed)} of {READERS} readers lost their open files of {len(DATA)} bytes: {failed}")
        print("held")
    finally:
        for node in replaced:  # `dev down` may no longer know them.
            with contextlib.suppress(ProcessLookupError):
                os.kill(node["pid"], signal.SIGKILL)
