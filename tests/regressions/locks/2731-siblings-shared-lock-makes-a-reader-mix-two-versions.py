"""Owed (M7, P3): a reader keeps the version that it opened. "A `flock` through a read-only descriptor moves no other read-only descriptor."

Instead, if their parent has the file open to append, with nothing unsaved, one child's `flock -s FILE true` moves another child, which is in the
middle of reading and takes no lock, to the version that `put --replace` has made. That reader gets half of each, and no error.

CONTROL=1: the parent has closed the file.
"""

import os
import subprocess

from rig import Cluster, given, promise

HALF = 100_000
READER = f'exec 3<"$0"; head -c {HALF} <&3; read go; cat <&3'

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    path = c.mount() / "data"
    with open(path, "ab", buffering=0) as file:
        file.write(b"1" * 2 * HALF), os.fsync(file)
        if os.environ.get("CONTROL") == "1":
            file.close()
        with subprocess.Popen(["sh", "-c", READER, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
            got = reader.stdout.read(HALF)
            c.run("put", "--replace", "-", "/data", data=b"2" * 2 * HALF)
            subprocess.run(["flock", "-s", path, "true"], check=True)
            reader.stdin.close()
            got += reader.stdout.read()
    given(reader.returncode == 0, "the reader has failed")
    promise(
        got == b"1" * 2 * HALF,
        f"the reader got {got.count(b'1')} bytes of the first version and {got.count(b'2')} of the second",
    )
    print("held")
