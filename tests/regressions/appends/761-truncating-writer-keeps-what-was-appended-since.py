#!/usr/bin/env python3
"""Owed (M5, P1): the first save after O_TRUNC succeeds whatever others have appended since the open. It takes away all that the open saw, and all
that another has overwritten that with. The appended bytes follow its own, once each.

Instead: the close gave ESTALE, which no shell reports.
"""
import errno, os, subprocess
from rig import Cluster, promise

LONG = b"x" * (5 << 20)
# What the name holds at the open, what another machine does then, and what must follow the writer's bytes.
CASES = {
    "appended": (b"old\n", "echo 1 >> $0; echo 2 >> $0", b"1\n2\n"),
    "appended-before-too": (None, "echo 1 >> $0", b"1\n"),
    "long": (b"old\n", f"head -c {len(LONG)} /dev/zero | tr '\\0' x >> $0", LONG),
    "free": (b"", "echo 1 >> $0", b"1\n"),
    "overwritten": (b"old\n", "echo 0 >> $0; echo rival > $0; echo 1 >> $0", b"1\n"),
    "emptied": (b"old\n", ": > $0; echo 1 >> $0", b"1\n"),
    "rotated": (b"old\n", "mv $0 $0.old; echo 1 >> $0", b"1\n"),
    "replaced": (b"old\n", "echo rival > $0.new; mv $0.new $0; echo 1 >> $0", b"1\n"),
}

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    here, there, wrong = c.mount(), c.mount(), []
    for name, (old, script, kept) in CASES.items():
        if old is None:
            subprocess.run(["sh", "-ec", "echo old >> $0; echo older >> $0", there / name], check=True)
        elif old:
            c.run("put", "-", f"/{name}", data=old)
        fd, refusal = os.open(here / name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC), None
        subprocess.run(["sh", "-ec", script, there / name], check=True)
        os.write(fd, b"new\n")
        try:
            os.close(fd)
        except OSError as error:
            refusal = errno.errorcode[error.errno]
        if refusal or not c.run("cat", f"/{name}") == (here / name).read_bytes() == b"new\n" + kept:
            wrong.append(f"{name}: the close gave {refusal}, and the file holds {c.run('cat', f'/{name}')[:40]}")
    promise(not wrong, str(wrong))
    print("ok")
