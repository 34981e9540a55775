"""Gets an error past the calls of fsspec that would take it for "not found".

A cache does not pass `exists`, `isfile` and `isdir` on. It runs those of fsspec's base class, which call our `info` or `ls` and catch
all that it raises. So the error is raised once more as they return, by a profile hook of this thread that lasts only until then.
The same goes for a cache's mapper or `cat` that is told to omit missing keys.
"""

import errno
import sys
from collections.abc import Callable
from functools import wraps
from itertools import takewhile
from types import FrameType

from fsspec.spec import AbstractFileSystem

from ._errors import ABSENT, P, T
from ._unwinding import callers

_SWALLOWERS = {it.__code__ for it in (AbstractFileSystem.exists, AbstractFileSystem.isfile, AbstractFileSystem.isdir)}


def insisting(call: Callable[P, T]) -> Callable[P, T]:
    """For a call whose errors must reach the program, unless they say that no file is at the path."""

    @wraps(call)
    def asking(*arguments: P.args, **options: P.kwargs) -> T:
        try:
            return call(*arguments, **options)
        except OSError as error:
            if error.errno not in (*ABSENT, errno.EISDIR):
                _raise_past_swallower(error)
            raise

    return asking


def _swallows(frame: FrameType) -> bool:
    if frame.f_code.co_name in ("getitems", "cat") and frame.f_globals["__name__"].startswith("fsspec."):
        return bool(frame.f_locals.get("on_error") == "omit")
    return frame.f_code in _SWALLOWERS


def _raise_past_swallower(error: OSError) -> None:
    within = takewhile(lambda it: it.f_globals.get("__name__", "").startswith(("tidewater.", "fsspec.")), callers())
    swallower = next(filter(_swallows, reversed(list(within))), None)

    def raise_at_return(frame: FrameType, event: str, _: object) -> None:
        if frame is swallower and event == "return":
            sys.setprofile(None)
            raise error

    if swallower:
        sys.setprofile(raise_at_return)
