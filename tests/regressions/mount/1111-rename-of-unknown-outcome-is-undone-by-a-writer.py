#!/usr/bin/env python3
"""Owed (E4, P1): a rename or a removal that ends with ETIMEDOUT happens wholly or not at all.

Instead the mount took it for refused. A truncating writer's close then overwrote the file that had been moved onto its name, or brought the name back.
"""
from rig import *

WRITER = """import os, sys
fd = os.open("file", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
os.write(fd, b"unsaved"), print(flush=True), input()
try:
    exec(sys.argv[1])
except OSError as error:
    print(error.strerror, flush=True), input()
os.close(fd)"""

# A call, whether the writer's file is listed, the name that the call takes away, and what `file` then holds.
CASES = [('os.rename("other", "file")', True, "other", b"other"), ('os.rename("other", "file")', False, "other", b"other"), ('os.unlink("file")', True, "file", None)]

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 1, "--rtt", 400) as c:
    west, wrong = c.mount("west", "--timeout", "5s"), []
    for number, (call, is_listed, gone, due) in enumerate(CASES):
        c.run("mkdir", f"/{number}")
        for name in ["other", "file"][: 1 + is_listed]:
            c.run("put", "-", f"/{number}/{name}", data=name.encode())
        c.run("sync", region="west")
        writer = subprocess.Popen([sys.executable, "-c", WRITER, call], cwd=west / str(number), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        writer.stdout.readline(), os.write(writer.stdin.fileno(), b"\n")
        deadline = time.monotonic() + 60
        while not c.attempt("stat", f"/{number}/{gone}").returncode:
            given(time.monotonic() < deadline, f"{call} does not arrive")
        c.dev("cut", "west")
        said = writer.stdout.readline()
        c.dev("heal")
        given(within(60, lambda: not subprocess.run(["mkdir", "-p", west / f"back-{number}"], stderr=subprocess.DEVNULL).returncode), "the outage does not end")
        writer.communicate(b"\n", timeout=120)
        read = c.attempt("cat", f"/{number}/file")
        if (None if read.returncode else read.stdout) != due:
            wrong.append(f"after {call} gave {said} the name holds {read.stdout}")
    promise(not wrong, "; ".join(wrong))
    print("held")
