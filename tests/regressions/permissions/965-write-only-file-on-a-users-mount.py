#!/usr/bin/env python3
"""Owed (D2): with a `user` credential, another's file that may be written but not read can be updated in place.

Instead: the call gives EACCES and the file stays as it was. Appending and replacing work.
"""

import errno
import os

from rig import Cluster, given, promise

CHANGES = {
    "write": lambda fd: os.pwrite(fd, b"X", 1),
    "truncate": lambda fd: os.ftruncate(fd, 2),
    "write after a save": lambda fd: (os.pwrite(fd, b"!", 5), os.fsync(fd), os.pwrite(fd, b"X", 1)),
}
DUE = {"write": b"bXtes", "truncate": b"by", "write after a save": b"bXtes!"}
refused = []

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("issue", c.dir, "user:1002:1002", c.root / "user.toml")
    owners, users = c.mount(), c.mount("east", "--cluster", c.root / "user.toml")
    for name, change in CHANGES.items():
        (owners / name).write_bytes(b"bytes"), (owners / name).chmod(0o622)
        fd, got = os.open(users / name, os.O_WRONLY), "no error"
        try:
            change(fd), os.close(fd)
        except OSError as error:
            got = errno.errorcode[error.errno]
        end = got, (owners / name).read_bytes()
        given(end in [("no error", DUE[name]), ("EACCES", b"bytes" + b"!" * ("save" in name))], f"{name} gave {end}")
        refused += [name] * (got == "EACCES")
    (owners / "f").write_bytes(b"old"), (owners / "f").chmod(0o622)
    (users / "f").write_bytes(b"new")
    with open(users / "f", "ab") as file:
        file.write(b"er")
    given((owners / "f").read_bytes() == b"newer", "it cannot be replaced and appended to")
    promise(not refused, f"these gave EACCES: {refused}")
