"""Tells a close that was asked for from one that only cleans up.

A file often hears nothing of the `with` block around it: `fsspec.open`, `io.TextIOWrapper`, pandas
and pyarrow all call plain `close()` from their own `__exit__`, exception or not. The stack knows.
"""

import ctypes
import errno
import signal
import sys
from collections.abc import Iterator, Mapping
from dis import opname
from functools import cache
from traceback import walk_tb
from types import FrameType
from typing import Any

from fsspec.implementations.cached import LocalTempFile
from fsspec.transaction import Transaction

from ._errors import os_error

# What lies between calling `__aexit__` and running it.
_AWAITING = {"CACHE", "GET_AWAITABLE", "LOAD_CONST", "PUSH_NULL", "RESUME", "SEND", "YIELD_VALUE"}

# Two of fsspec's, and one of pandas'.
_MAKERS_OF_TEXT_WRAPPERS = {"AbstractFileSystem.open", "PickleableTextIOWrapper.__init__", "get_handle"}

# `arrow::io::internal::CloseFromDestructor`, and many times as deep as it was seen in the stack.
_ARROW_DESTRUCTOR = b"_ZN5arrow2io8internal19CloseFromDestructor"
_NATIVE_FRAMES = 256

_LIBC = ctypes.PyDLL(None)


def callers() -> Iterator[FrameType]:
    frame: FrameType | None = sys._getframe(1)
    while frame is not None:
        yield frame
        frame = frame.f_back


def unwinding_frame() -> FrameType | None:
    """The innermost frame that is a finalizer, or is leaving a `with` block by an exception.

    The body of a `@contextmanager` is the caller's own code, and means the closes in its `finally`.
    """
    for frame in callers():
        stack = _exit_stack(frame)
        if is_finalizer(frame) or _is_leaving_with(frame) or stack.get("pending_raise"):
            return frame
        if stack.get("suppressed_exc") or frame.f_code.co_qualname.endswith(
            ("GeneratorContextManager.__exit__", "GeneratorContextManager.__aexit__")
        ):
            break
    return None


def exception_in(frame: FrameType) -> BaseException | None:
    """What an unwinding frame is passing on."""
    stack = _exit_stack(frame)
    cause: BaseException | None = stack.get("exc_details", (None, stack.get("exc")))[1]
    return cause or sys.exception()


def _exit_stack(frame: FrameType) -> Mapping[str, Any]:
    """The variables of an `ExitStack` that is being left. One of its exits may raise, or swallow an error."""
    is_stack = frame.f_code.co_qualname in ("ExitStack.__exit__", "AsyncExitStack.__aexit__")
    return frame.f_locals if is_stack else {}


def is_finalizer(frame: FrameType) -> bool:
    return frame.f_code.co_name == "__del__"


def is_in_arrow_destructor() -> bool:
    """pyarrow's buffered and compressed streams close their file from C++, with no frame of Python's."""
    if "pyarrow" not in sys.modules or not hasattr(_LIBC, "backtrace"):
        return False
    addresses = (ctypes.c_void_p * _NATIVE_FRAMES)()
    depth = _LIBC.backtrace(addresses, _NATIVE_FRAMES)
    return any(_function_at(it).startswith(_ARROW_DESTRUCTOR) for it in addresses[:depth])


@cache
def _function_at(address: int) -> bytes:
    """The name is the third field of a `Dl_info`."""
    info = (ctypes.c_char_p * 4)()
    return (_LIBC.dladdr(ctypes.c_void_p(address), info) and info[2]) or b""


def is_called_with_plain_names() -> bool:
    """Whether the caller is pyarrow or a mapper. They have no patterns, but use the calls that take some."""
    for frame in callers():
        module = frame.f_globals.get("__name__", "")
        if module in ("pyarrow.fs", "fsspec.mapping", "tidewater._mapping"):
            return True
        if module.partition(".")[0] not in ("tidewater", "fsspec"):
            break
    return False


def is_called_by_cache() -> bool:
    """Whether one of fsspec's caches is fetching or uploading a file for itself."""
    for frame in callers():
        module = frame.f_globals.get("__name__", "")
        # A call that a cache only passes on, such as a user's `get`, goes through a lambda.
        if module == "fsspec.implementations.cached" and frame.f_code.co_name != "<lambda>":
            return True
        if module.partition(".")[0] not in ("tidewater", "fsspec"):
            break
    return False


def is_append_of_cache(copy: str) -> bool:
    """Whether a cache is uploading its local `copy` of a file because it has appended to that."""
    for frame in callers():
        if frame.f_globals.get("__name__", "").partition(".")[0] not in ("tidewater", "fsspec"):
            break
        # The upload is that of one file, of a transaction, or of `fsspec.open_files`.
        owner = frame.f_locals.get("self")
        files = owner.files if isinstance(owner, Transaction) else frame.f_locals.get("open_files", [owner])
        if any(isinstance(it, LocalTempFile) and it.fn == copy and "a" in it.mode for it in files):
            return True
    return False


def is_asked_by_text_wrapper() -> bool:
    """Whether the caller's caller is making an `io.TextIOWrapper`, which has no frame of its own."""
    asker = sys._getframe(1).f_back
    return asker is not None and asker.f_code.co_qualname in _MAKERS_OF_TEXT_WRAPPERS


def cause_of_cached_close() -> BaseException | None:
    """What has cut a block short, if that is why the file of a cache is being closed."""
    for frame in callers():
        package = frame.f_globals.get("__name__", "").partition(".")[0]
        if package not in ("tidewater", "fsspec", "pandas", "contextlib") or _is_leaving_with(frame):
            break
    cause = sys.exception() if _is_leaving_with(frame) else None
    return None if cause is None or is_own_exit(cause) else cause


def _is_leaving_with(frame: FrameType) -> bool:
    """One instruction calls `__exit__` with an exception. Without an exception, another does."""
    code, at = frame.f_code.co_code, frame.f_lasti
    while at > 0 and opname[code[at]] in _AWAITING:
        at -= 2
    return opname[code[at]] == "WITH_EXCEPT_START"


def _is_no_error(cause: BaseException) -> bool:
    """Whether `cause` can end a block without anybody being told that something went wrong."""
    is_success = isinstance(cause, SystemExit) and cause.code in (None, 0)
    return is_success or isinstance(cause, GeneratorExit)


def is_own_exit(cause: BaseException) -> bool:
    """Whether the program chose this moment to exit with success. A signal's handler did not."""
    if not isinstance(cause, SystemExit) or isinstance(cause.__context__, KeyboardInterrupt):
        return False
    handlers = {getattr(signal.getsignal(it), "__code__", None) for it in signal.valid_signals()}
    frames = [frame for frame, _ in walk_tb(cause.__traceback__)]
    is_by_signal = any(frame.f_code in handlers for frame in frames)
    return _is_no_error(cause) and not is_by_signal and not any(map(_is_given, frames, frames[1:]))


def _is_given(caller: FrameType, called: FrameType) -> bool:
    """A handler is given the frame that it interrupts, however it is wrapped or has been replaced."""
    values = [it if type(it) is tuple else (it,) for it in called.f_locals.values()]
    return any(it is caller for each in values for it in each)


def object_to_silence(cause: BaseException | None, path: str) -> BaseException:
    """A file is not saved because of `cause`. Returns that if it is an error, and else raises one."""
    if cause is None or _is_no_error(cause):
        raise os_error(errno.ECANCELED, path, "not saved, since its block was cut short")
    return cause
