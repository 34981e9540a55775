#!/usr/bin/env python3
"""Owed (D2): an `ftruncate` of unknown outcome gives a log the length that it asked for, or changes nothing.

Instead its zeros are appended after the line of another machine that has overtaken it.
"""
from rig import *

OLD, LINE, SIZE = b"old\n" * 2000, b"other\n", 20_000
EXTENDER = f"""import errno, os, sys
log = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
print(flush=True), input()
try:
    os.ftruncate(log, {SIZE}), print(flush=True)
except OSError as error:
    print(errno.errorcode[error.errno], flush=True)
input(), os.write(log, b'own'), os.close(log)"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 1) as c:
    here, there = c.mount("east", "--timeout", "8s"), c.mount()
    (here / "log").write_bytes(OLD)
    voter, storage = c.nodes(role="meta")[0], [it["pid"] for it in c.nodes(role="storage")]
    extender = subprocess.Popen([sys.executable, "-c", EXTENDER, here / "log"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    extender.stdout.readline()
    [os.kill(pid, signal.SIGSTOP) for pid in storage]
    print(file=extender.stdin, flush=True)
    # The call has looked at the file, and waits to store its zeros.
    time.sleep(0.5), os.kill(voter["pid"], signal.SIGSTOP)
    [os.kill(pid, signal.SIGCONT) for pid in storage]
    error = extender.stdout.readline().strip()
    c.mounts[here].send_signal(signal.SIGSTOP)
    try:
        c.kill(voter["name"]), c.start(voter["name"])  # The request is lost.
        with open(there / "log", "ab") as file:
            file.write(LINE)
    finally:
        c.mounts[here].send_signal(signal.SIGCONT)
    extender.communicate("\n")
    given(error == "ETIMEDOUT", "the call's outcome is known")
    left = c.run("cat", "/log")
    promise(left.endswith(b"own") and left[:-3] in [OLD + LINE, OLD.ljust(SIZE, b"\0") + LINE, (OLD + LINE).ljust(SIZE, b"\0")], f"the log has {len(left)} bytes")
