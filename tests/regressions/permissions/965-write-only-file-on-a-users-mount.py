#!/usr/bin/env python3
"""A limit: with a `user` credential, another's file that may be written but not read cannot be updated in place.

The client may not have the bytes. The call gives EACCES and the file stays as it was. Appending and replacing work.
"""

import errno
import os

from rig import Cluster, promise

CHANGES = {
    "write": lambda fd: os.pwrite(fd, b"X", 1),
    "truncate": lambda fd: os.ftruncate(fd, 2),
    "write after a save": lambda fd: (os.pwrite(fd, b"!", 5), os.fsync(fd), os.pwrite(fd, b"X", 1)),
}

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
        promise(end == ("EACCES", b"bytes" + b"!" * ("save" in name)), f"{name} gave {end}")
    (owners / "f").write_bytes(b"old"), (owners / "f").chmod(0o622)
    (users / "f").write_bytes(b"new")
    with open(users / "f", "ab") as file:
        file.write(b"er")
    promise((owners / "f").read_bytes() == b"newer", "it cannot be replaced and appended to")
