"""M12: "A private file whose last write was refused is not saved, so the name keeps its version."

A program writes a file anew. Another gives the file a second name for a moment, as a backup by `cp -l` does. The
writer's next write is refused with EPERM, and it gives up. Its close then replaces the good version with the first half.

CONTROL=1: no link is made, and the whole file is saved.
"""

import os
import subprocess
import sys

from rig import Cluster, given, promise

WRITER = """
import sys
with open(sys.argv[1], "wb", buffering=0) as file:
    file.write(b"first half, ")
    print(flush=True)
    input()
    try:
        file.write(b"second half")
    finally:
        print(flush=True)
        input()
"""

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    mount, links = c.mount(), not os.environ.get("CONTROL")
    c.run("put", "-", "/file", data=b"the good version")
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    writer = subprocess.Popen([sys.executable, "-c", WRITER, mount / "file"], **pipes)
    given(writer.stdout.readline(), "the writer failed early")
    if links:
        os.link(mount / "file", mount / "backup")
    writer.stdin.write(b"\n")
    writer.stdout.readline()
    if links:
        os.unlink(mount / "backup")
    said = writer.communicate(b"\n")[1].decode().strip().splitlines()[-1:]
    left = c.run("cat", "/file")
    promise(
        left in (b"the good version", b"first half, second half"),
        f"the writer ended with {said}, and the name holds {left}",
    )
