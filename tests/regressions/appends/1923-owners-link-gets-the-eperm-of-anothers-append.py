"""E3, V1 and semantics.md "link": only "others", and a link of a pipe, socket or device, get `EPERM`.

A process has appended a line that is not saved yet. Another mount links the file, so that the line can no longer be saved. When the
file's owner then makes a further link on the appender's mount, that `link` gives `EPERM`: the error of the other process's save.

CONTROL=1 lets the appender close before the first link.
"""

import errno
import os
import subprocess
import sys

from rig import Cluster, given, promise

APPENDER = """
import os, sys
fd = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
os.write(fd, b"line\\n")
print(flush=True)
sys.stdin.read()
"""

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    here, there = c.mount(), c.mount()
    ends = []
    for n in range(3):
        (here / f"f{n}").write_text("first\n")
        appender = subprocess.Popen(
            [sys.executable, "-c", APPENDER, here / f"f{n}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        given(appender.stdout.readline(), "the appender failed")
        if os.environ.get("CONTROL"):
            appender.communicate()
        os.link(there / f"f{n}", there / f"g{n}")
        try:
            os.link(here / f"f{n}", here / f"h{n}")
            ends.append("ok")
        except OSError as error:
            ends.append(errno.errorcode[error.errno])
        if appender.poll() is None:
            appender.communicate()
    promise(set(ends) == {"ok"}, f"the owner's links of a regular file to a free name ended as {ends}")
