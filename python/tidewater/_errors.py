"""Errors that are made or passed on in Python."""

import errno
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import wraps
from typing import ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")

# The definite answers that nothing is at a path. Any other error leaves that open.
ABSENT = (errno.ENOENT, errno.ENOTDIR, errno.ELOOP)


def os_error(number: int, path: str, message: str | None = None) -> OSError:
    return OSError(number, message or os.strerror(number), path)


def raise_unless_absent(error: OSError) -> None:
    if error.errno not in ABSENT and not isinstance(error, FileNotFoundError):
        raise error


def unwrap(result: T | OSError) -> T:
    """The value of one result of a batch."""
    if isinstance(result, OSError):
        raise result
    return result


class PurgedError(OSError):
    """The version that an open file reads has been purged."""


def as_retry(result: T) -> T | OSError:
    """The result of reading bytes, for a caller who named a path and would find its next version there."""
    if isinstance(result, OSError) and result.errno == errno.ESTALE:
        return os_error(errno.EAGAIN, result.filename, "replaced and purged while it was read; retry")
    return result


def by_path(call: Callable[P, T]) -> Callable[P, T]:
    """For a call that opens a file only to read it at once."""

    @wraps(call)
    def reading(*arguments: P.args, **options: P.kwargs) -> T:
        try:
            return call(*arguments, **options)
        except PurgedError as error:
            raise as_retry(error) from error

    return reading


@contextmanager
def before_write() -> Iterator[None]:
    """For the reads that prepare a write: if an outage keeps one from being served, the write is refused."""
    try:
        yield
    except BlockingIOError as error:
        if getattr(error, "is_overload", False):
            raise
        message = "write refused, and nothing was changed"
        raise os_error(errno.EROFS, error.filename, message) from error


_changes: ContextVar[int] = ContextVar("changes", default=0)


def note_change() -> None:
    _changes.set(_changes.get() + 1)


def in_steps(call: Callable[P, T]) -> Callable[P, T]:
    """For a call that makes several changes: after the first, no error may say that it made none."""

    @wraps(call)
    def counting(*arguments: P.args, **options: P.kwargs) -> T:
        before = _changes.get()
        try:
            return call(*arguments, **options)
        except OSError as error:
            if error.errno not in (errno.EROFS, errno.EAGAIN) or _changes.get() == before:
                raise
            message = "only some of the changes were made"
            raise os_error(errno.ETIMEDOUT, error.filename, message) from error

    return counting
