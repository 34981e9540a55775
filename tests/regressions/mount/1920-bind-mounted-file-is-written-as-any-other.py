#!/usr/bin/env python3
"""Owed (M1, M2, M4, M8): a file that is bound by itself can be appended to, updated and rewritten, by the same rules as any other.

Instead each open to write gave ESTALE. CONTROL=1 uses the file's own path.
"""

import os
import subprocess
import sys

from rig import Cluster, given, promise, within

HALF = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC), b'h'); print(flush=True); input()"
SEND = "import os, sys; os.sendfile(1, os.open(sys.argv[1], os.O_RDONLY), 0, 99)"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    own, bound = c.mount() / "f", c.root / "bound"
    c.run("put", "-", "/f", data=b"first\n"), bound.touch()
    given(subprocess.run(["mount", "--bind", own, bound]).returncode == 0, "no bind mount")
    path = own if os.environ.get("CONTROL") else bound

    def output(*command):
        return subprocess.run(command, capture_output=True).stdout

    def holds(owed, when):
        promise(c.run("cat", "/f") == owed, f"{when}, the file has {c.run('cat', '/f')}")
        # An open is refused until the mount has heard of the last writer's close.
        seen = set()
        promise(within(20, lambda: seen.add(output(sys.executable, "-c", SEND, path)) or any(seen)), when)
        seen = seen - {b""} | {output("cat", path), output("cat", own)}
        promise(seen == {owed} and path.stat().st_size == len(owed), f"{when}, readers got {seen}")

    try:
        for line, owed in (
            ('echo a >> "$0"; echo b >> "$0"', b"first\na\nb\n"),
            ('echo anew > "$0"', b"anew\n"),
            ('printf A 1<> "$0"', b"Anew\n"),
            ('echo elsewhere > "$1"; echo c >> "$0"', b"elsewhere\nc\n"),
            ('exec 3>> "$0"; echo d >> "$0"; grep -q d "$0"', b"elsewhere\nc\nd\n"),
        ):
            promise(subprocess.run(["sh", "-ec", line, path, own]).returncode == 0, f"{line} failed")
            holds(owed, f"after {line}")
        writer = subprocess.Popen([sys.executable, "-c", HALF, path], stdin=-1, stdout=-1)
        given(writer.stdout.readline(), "the writer failed")
        promise(output("cat", path) in (owed, b"") and output("cat", own) == owed, "a stranger saw unsaved bytes")
        writer.kill(), writer.wait()
        holds(owed, "after its writer was killed")
        promise(subprocess.run(["sh", "-ec", 'echo last > "$0"', path]).returncode == 0, "no write after a kill")
        holds(b"last\n", "at the end")
        print("held")
    finally:
        subprocess.run(["umount", "-l", bound])
