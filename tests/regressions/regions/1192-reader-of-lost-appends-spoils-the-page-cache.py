#!/usr/bin/env python3
"""A log is open on a mount, with appends that a restore then loses. It is appended to again, before and after a reboot.

Owed (P3): neither the descriptor nor the name shows a mix of both logs. A descriptor that has lost nothing follows the log through both.
Before: the open file grew into the new log, so the lost bytes in the kernel's pages were followed by the new ones, for all who opened the name.
"""
from rig import *

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 4) as c:
    names, mnt, other = [node["name"] for node in c.nodes()], c.mount("east"), c.mount("east")

    def reboot(meanwhile=lambda node: None):
        c.power_off(*names)
        for node in c.nodes():
            meanwhile(node)
        c.start(*names)
        is_served = lambda: c.attempt("mkdir", "-p", "/served", "--timeout", "2s").returncode == 0
        given(within(60, lambda: c.attempt("admin", "vouch", "--accept-loss", *names).returncode == 0 and is_served()), "the cluster does not serve")

    def roll_back(node):
        c.restore(node["name"])

    def append(letter, times=1, logs=("forked", "whole")):
        for name in logs * times:
            with open(other / name, "ab") as log:
                log.write(letter * 900)

    def read(fd):
        os.fstat(fd)
        return os.pread(fd, 1 << 20, 0)

    append(b"0", 2)
    reboot(lambda node: c.back_up(node["name"]))
    whole = os.open(mnt / "whole", os.O_RDONLY)
    given(read(whole) == b"0" * 1800, "the mount does not read")
    append(b"l", 5, ["forked"])
    forked = os.open(mnt / "forked", os.O_RDONLY)
    old = read(forked)
    given(old == b"0" * 1800 + b"l" * 4500, "the mount does not see the appends")
    reboot(roll_back)
    append(b"k", 5)
    reboot()
    append(b"!")
    new = b"0" * 1800 + b"k" * 4500 + b"!" * 900
    promise(within(60, lambda: read(whole) == new), "a log that has lost nothing is not followed")
    promise(read(forked) in (old, new), "the descriptor shows the lost bytes, and then the new ones")
    promise((mnt / "forked").read_bytes() == new, "the name shows the lost bytes")
