"""Calling root's mount as the jobs on a compute node do: as an ordinary user, whom it treats with more care."""

import ctypes
import os

ORDINARY_UID = 1000
PR_SET_DUMPABLE = 4


def become(uid: int) -> None:
    """Makes this process that user's, as if the user had started it."""
    if uid != os.getuid():
        os.setgroups([])
        os.setgid(uid)
        os.setuid(uid)
        ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 1)


def as_user(uid: int, *words: object) -> list[object]:
    """A command that runs as that user."""
    return ["setpriv", f"--reuid={uid}", f"--regid={uid}", "--clear-groups", *words]
