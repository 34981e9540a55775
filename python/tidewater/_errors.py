"""Errors that are made or passed on in Python."""

import errno
import os
from collections.abc import Iterator
from contextlib import contextmanager
from typing import TypeVar

T = TypeVar("T")

# The definite answers that nothing is at a path. Any other error leaves that open.
ABSENT = (errno.ENOENT, errno.ENOTDIR, errno.ELOOP)


def os_error(number: int, path: str, message: str | None = None) -> OSError:
    return OSError(number, message or os.strerror(number), path)


def unwrap(result: T | OSError) -> T:
    """The value of one result of a batch."""
    if isinstance(result, OSError):
        raise result
    return result


@contextmanager
def before_write() -> Iterator[None]:
    """For the reads that prepare a write: if one cannot be served, the write is refused."""
    try:
        yield
    except BlockingIOError as error:
        message = "write refused, and nothing was changed"
        raise os_error(errno.EROFS, error.filename, message) from error
