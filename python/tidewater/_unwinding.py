"""Tells a close that was asked for from one that only cleans up.

A file often hears nothing of the `with` block around it: `fsspec.open`, `io.TextIOWrapper`, pandas
and pyarrow all call plain `close()` from their own `__exit__`, exception or not. The stack knows.
"""

import sys
from dis import opmap
from types import FrameType

# The instruction that calls `__exit__` with an exception. Without one, another instruction does.
_EXIT_WITH_EXCEPTION = opmap["WITH_EXCEPT_START"]


def unwinding_frame() -> FrameType | None:
    """The innermost frame that is a finalizer, or is leaving a `with` block by an exception."""
    frame: FrameType | None = sys._getframe(1)
    while frame is not None and not _is_unwinding(frame):
        frame = frame.f_back
    return frame


def _is_unwinding(frame: FrameType) -> bool:
    code = frame.f_code
    return code.co_name == "__del__" or code.co_code[frame.f_lasti] == _EXIT_WITH_EXCEPTION
