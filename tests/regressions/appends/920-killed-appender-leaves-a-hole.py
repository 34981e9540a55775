#!/usr/bin/env python3
"""Owed (M3, M5, E5): a log is saved when its writer is killed, and a line is never saved without those that its writer wrote before it.

Instead: an appender whose `fsync` fails in a cut goes on writing, and is killed. Its later line is saved after the cut, and the earlier one never.
"""
import subprocess, sys
from rig import *

APPENDER = """import errno, os, sys
log = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
print(flush=True), input()
os.write(log, b"second\\n")
try:
    os.fsync(log)
except OSError as error:
    os.write(log, b"third\\n")
    print(errno.errorcode[error.errno], flush=True)
os.kill(os.getpid(), 9)"""

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8) as c:
    c.run("put", "-", "/log", region="west", data=b"first\n")
    appender = subprocess.Popen([sys.executable, "-c", APPENDER, c.mount("west") / "log"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    appender.stdout.readline()
    c.dev("cut", "west")
    given(within(60, lambda: c.attempt("mkdir", f"/{time.time()}", "--timeout", "2s", region="west").returncode == 69), "the cut was not noticed")
    given(appender.communicate(b"\n")[0] == b"ETIMEDOUT\n", "the fsync did not fail")
    c.dev("heal")
    promise(within(60, lambda: b"third" in c.run("cat", "/log")), "the log of a killed writer was not saved")
    promise(c.run("cat", "/log") == b"first\nsecond\nthird\n", f"the log has a hole: {c.run('cat', '/log')}")
