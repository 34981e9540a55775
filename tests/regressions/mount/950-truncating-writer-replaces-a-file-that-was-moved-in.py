#!/usr/bin/env python3
"""Owed (M5): the first save after O_TRUNC replaces a file that has been moved or restored onto its name, however that file was made.
Only what was appended to it under that name is kept. A move of the writer's own file loses none of its appends (P1).

Instead: all bytes of the other file that had ever been appended came after the writer's own.
"""
import errno, os, subprocess
from rig import BINARY, Cluster, promise

# What is done before the open, what another machine does after it, and what must follow the writer's bytes.
CASES = {
    "appended": ("", "echo 1 >> $0.new; echo 2 >> $0.new; mv $0.new $0", b""),
    "older": ("echo 1 >> $0.new", "mv $0.new $0", b""),
    "partly": ("", "echo head > $0.new; echo body >> $0.new; mv $0.new $0", b""),
    "updated": ("", "echo 1 > $0.new; printf 2 1<> $0.new; mv $0.new $0", b""),
    "then-appended": ("", "echo 1 >> $0.new; mv $0.new $0; echo 2 >> $0", b"2\n"),
    "then-emptied": ("", "echo 1 >> $0.new; mv $0.new $0; : > $0; echo later >> $0", b"later\n"),
    "there-and-back": ("", "echo 1 >> $0; mv $0 $0.away; mv $0.away $0", b"1\n"),
    "restored": ("rm $0; echo 1 >> $0; echo 2 > $0", f"{BINARY} restore /${{0##*/}}", b""),
}

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    here, there, wrong = c.mount(), c.mount(), []
    for name, (before, after, kept) in CASES.items():
        c.run("put", "-", f"/{name}", data=b"old\n")
        subprocess.run(["sh", "-ec", before, there / name], check=True)
        fd, refusal = os.open(here / name, os.O_WRONLY | os.O_TRUNC), None
        subprocess.run(["sh", "-ec", after, there / name], check=True, env=c.env())
        os.write(fd, b"new\n")
        try:
            os.close(fd)
        except OSError as error:
            refusal = errno.errorcode[error.errno]
        if (now := c.run("cat", f"/{name}")) != b"new\n" + kept or refusal:
            wrong.append(f"{name}: the close gave {refusal}, and the file holds {now}")
    promise(not wrong, str(wrong))
    print("ok")
