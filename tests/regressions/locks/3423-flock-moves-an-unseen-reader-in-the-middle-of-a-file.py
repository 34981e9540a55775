#!/usr/bin/env python3
"""Owed (M7, P3): a reader that has no part in a lock keeps its version.

Instead, on a mount that may not look at a shell's descriptors, `flock 9` moved the input of that shell's `while read` loop to
another version. That lock is now refused. CONTROL=1: the mount may look.
"""

import os
import subprocess

from rig import Cluster, given, promise

COUNT = "exec 3<n 9>>n; echo; read; flock 9 && cat <&3"
LOOP = "while read line; do echo $line; { flock 9 && echo taken > q; } 9>>q; done < q"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    m = c.mount() if os.environ.get("CONTROL") == "1" else c.untraced_mount()
    for name, data in ("/n", b"1\n"), ("/q", b"a\nb\nc\n"):
        c.run("put", "-", name, data=data)

    def shell(line: str) -> subprocess.Popen:
        return subprocess.Popen(["bash", "-c", line], cwd=m, stdin=-1, stdout=-1)

    counter = shell(COUNT)
    given(counter.stdout.readline(), "the shell did not start")
    (m / "n").write_text("2\n")
    count = counter.communicate(b"\n")[0]
    promise(count == b"2\n", f"a reader that had not begun did not follow its shell's lock, and read {count}")

    lines = shell(LOOP).communicate()[0]
    promise(lines == b"a\nb\nc\n", f"a loop that locks the file which it reads got {lines}")
    print("held")
