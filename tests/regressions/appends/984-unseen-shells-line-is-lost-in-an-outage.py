#!/usr/bin/env python3
"""Owed (semantics.md, "Errors"): the line of a shell that took back a redirection is saved after the outage, and bytes that were refused never are.

Instead a mount that may not see which system call closes the file took it that the shell had been told. Run as root.
"""
import errno
from rig import *

CLOSES = """import os, sys
os.write(fd := os.open("closed", os.O_WRONLY | os.O_APPEND), b"1" * 100_000)
try:
    os.close(fd)
except OSError as error:
    sys.exit(error.errno)"""

given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount = c.untraced_mount("east", "--timeout", "6s", "--spool", c.root)
    for name in "echoed", "closed":
        (mount / name).write_text("0")
    c.kill(*(storage := [it["name"] for it in c.nodes(role="storage")]))
    shell = subprocess.Popen(["dash", "-c", 'printf %s "$0" >> echoed', "1" * 100_000], cwd=mount)
    code = subprocess.run([sys.executable, "-c", CLOSES], cwd=mount).returncode
    given(shell.wait() == 0 and code in (errno.EROFS, errno.ETIMEDOUT), f"the writers ended with {shell.returncode} and {code}")
    c.start(*storage)
    given(within(90, lambda: not any(c.root.glob("tidewater-pending-*"))), "a log is still pending")
    promise(c.run("cat", "/echoed") == b"0" + b"1" * 100_000, "the shell exited with 0, and its line was never saved")
    promise(code == errno.ETIMEDOUT or c.run("cat", "/closed") == b"0", "a close was refused, and its bytes were saved")
