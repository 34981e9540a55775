"""Gets an error past the calls of fsspec that would take it for "not found".

A cache does not pass `exists`, `isfile` and `isdir` on. It runs those of fsspec's base class, which call our `info` and catch all
that it raises. So the error is raised once more as they return, by a profile hook of this thread that lasts only until then.
"""

import sys
from types import FrameType

from fsspec.spec import AbstractFileSystem

from ._errors import ABSENT
from ._unwinding import callers

_SWALLOWERS = {it.__code__ for it in (AbstractFileSystem.exists, AbstractFileSystem.isfile, AbstractFileSystem.isdir)}


def insist_on(error: OSError) -> None:
    """For an error that `info` is about to raise."""
    outside = (it for it in callers() if not it.f_globals.get("__name__", "").startswith("tidewater."))
    asker = next(outside, None)

    def raise_at_return(frame: FrameType, event: str, _: object) -> None:
        if frame is asker and event == "return":
            sys.setprofile(None)
            raise error

    if asker and asker.f_code in _SWALLOWERS and error.errno not in ABSENT:
        sys.setprofile(raise_at_return)
