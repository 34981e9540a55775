"""Files that are open for writing."""

import errno
import sys
import threading
import warnings
import weakref
from collections.abc import Callable
from typing import TYPE_CHECKING, TypeVar

from fsspec.spec import AbstractBufferedFile

from . import _native
from ._errors import note_change, os_error
from ._unwinding import (
    callers,
    exception_in,
    is_asked_by_text_wrapper,
    is_finalizer,
    is_in_arrow_destructor,
    is_own_exit,
    object_to_silence,
    unwinding_frame,
)

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

    from ._filesystem import TidewaterFileSystem

T = TypeVar("T")

# Shorter writes are gathered, since each call into the client gives up the GIL.
GATHERED_BYTES = 256 << 10


class UnsavedFileWarning(RuntimeWarning):
    """A file was garbage-collected without having been closed, so it was not saved."""


class FileWriter(AbstractBufferedFile):
    """A file that is being written. Nobody sees it until it is saved, whole, by `close`.

    It is not saved if a write failed, if it is closed by a `with` block that raised, or by any
    process but the one that opened it. A `close` that does not save raises, unless it is the
    finalizer's of a wrapper. That leaves the file open, for whoever else has it, and the file warns
    if it is collected in its turn.
    """

    loc: int
    # It was opened in a cut, so the directories above it have yet to be confirmed, or made.
    may_lack_parents = False

    def __init__(
        self,
        fs: "TidewaterFileSystem",
        path: str,
        mode: str,
        autocommit: bool = True,
        source_mode: int | None = None,
    ) -> None:
        client = fs._writer_of(path)
        writer = client.append(path) if mode == "ab" else client.create(path, mode == "wb", source_mode)
        self._writer: _native.Writer | None = writer
        self._turn, self._is_in_call = threading.RLock(), False
        self._gathered = bytearray()
        self._failure: OSError | None = None
        self._dying_wrapper: Callable[[], object] = lambda: None
        # A file may well be opened and closed within an `__exit__`, to report what went wrong.
        self._opened_in = unwinding_frame()
        super().__init__(fs, path, mode, autocommit=autocommit)

    def seekable(self) -> bool:
        """It is not. But Python gives UTF-16 its byte order mark only on a stream that says it is."""
        return is_asked_by_text_wrapper()

    def write(self, data: "ReadableBuffer") -> int:
        return self._in_turn(self._write, data)

    def _write(self, data: "ReadableBuffer") -> int:
        writer = self._check_open()
        if self._failure:
            raise self._failure
        view = memoryview(data)
        view = view.cast("B") if view.c_contiguous and view.nbytes else memoryview(view.tobytes())
        if len(self._gathered) + len(view) < GATHERED_BYTES:
            self._gathered += view
        else:
            self._attempt(lambda: self._send(writer, view))
        self.loc += len(view)
        return len(view)

    def share(self, original: _native.Original) -> None:
        """Takes all the bytes of another file, in place of any writes."""
        # A transaction may be long, and the bytes must last until its end.
        writer, self._original = self._check_open(), original
        self._in_turn(self._attempt, lambda: writer.share(original))

    def flush(self, force: bool = False) -> None:
        """Saves nothing: no part of a file is durable or visible before the whole is."""
        self._check_open()
        if _is_end_of_archive():
            self.close()

    def close(self) -> None:
        """Saves the file, or within a transaction leaves that to its end."""
        if not self._is_meant():
            return
        if self.autocommit:
            self.commit()
        elif self._failure:
            self.closed = True
            raise self._failure
        self.closed = True

    def commit(self) -> None:
        """Saves the file, wherever this is called from. Once it has failed, it always fails."""
        self._in_turn(self._commit)

    def prepare(self) -> _native.Writer | None:
        """Stores all the bytes of a transaction's file. Returns its writer, if it has yet to be saved."""
        return self._in_turn(self._prepare)

    def _prepare(self) -> _native.Writer | None:
        self._check_closed()
        if self._failure:
            raise self._failure
        if writer := self._writer:
            self._confirm_parents()
            self._send(writer)
            writer.finish()
        return writer

    def _commit(self) -> None:
        if not self.autocommit:
            self._check_closed()
        writer, self._writer, self._opened_in, self.closed = self._writer, None, None, True
        if self._failure:
            raise self._failure
        if writer:
            self._attempt(lambda: self._save(writer))

    def discard(self) -> None:
        """Closes the file without saving it."""
        self._writer, self._opened_in, self.closed = None, None, True
        self._gathered = bytearray()

    def cancel(self) -> None:
        """Discards the file of a transaction. If its writer has yet to close it, that close fails."""
        if not self.closed:
            self._failure = os_error(errno.ECANCELED, self.path, "its transaction has ended")
        self.discard()

    def __exit__(self, _: object, cause: BaseException | None, *__: object) -> None:
        if cause is None or is_own_exit(cause):
            self.close()
        elif not self.closed:
            self.discard()
            object_to_silence(cause, self.path)

    def __del__(self) -> None:
        if self.closed:
            return
        is_lost = self._writer and not (self._writer.inherited or self._failure)
        self.discard()
        if is_lost:
            _warn_unsaved(self.path)

    def _dealloc_warn(self, source: object) -> None:
        """The wrappers of `io` call this when they are collected, and then `close`."""
        self._dying_wrapper = weakref.ref(source)

    def _is_meant(self) -> bool:
        """A finalizer's close is not. One that cleans up after an exception raises it again."""
        if self.closed:
            return True
        if sys.is_finalizing():
            self.__del__()
            return False
        frame = unwinding_frame()
        is_by_del = frame and frame is not self._opened_in and is_finalizer(frame)
        if is_by_del or self._dying_wrapper() is not None or is_in_arrow_destructor():
            return False
        if frame is None or frame is self._opened_in:
            return True
        if (cause := exception_in(frame)) and is_own_exit(cause):
            return True
        self.discard()
        raise object_to_silence(cause, self.path)

    def _send(self, writer: _native.Writer, more: memoryview | None = None) -> None:
        gathered, self._gathered = self._gathered, bytearray()
        if gathered:
            writer.write(gathered)
        if more:
            writer.write(more)

    def _confirm_parents(self) -> None:
        if self.may_lack_parents:
            self.may_lack_parents = not self.fs._make_parents(self.path)

    def _save(self, writer: _native.Writer) -> None:
        self._confirm_parents()
        self._send(writer)
        writer.save()
        note_change()

    def _in_turn(self, call: Callable[..., T], *arguments: object) -> T:
        """Threads wait for one another. A signal's handler cannot wait for the call that it is in."""
        if self._writer and self._writer.inherited:
            raise os_error(errno.EBADF, self.path, "opened by another process")
        with self._turn:
            if self._is_in_call:
                raise RuntimeError(f"reentrant call inside a write or close of {self.path}")
            try:
                self._is_in_call = True
                return call(*arguments)
            finally:
                self._is_in_call = False

    def _attempt(self, step: Callable[[], None]) -> None:
        """Remembers a step that did not end well, by Ctrl-C too, so that no close succeeds."""
        try:
            step()
        except OSError as error:
            self._failure = OSError(error.errno, error.strerror, self.path)
            raise
        except BaseException:
            if self.closed:
                self._failure = os_error(errno.ETIMEDOUT, self.path, "interrupted while saving")
            else:
                self._failure = os_error(errno.ECANCELED, self.path, "a write was interrupted")
            raise

    def _check_closed(self) -> None:
        if not self.closed:
            raise ValueError(f"{self.path} is still open at the end of its transaction")

    def _check_open(self) -> _native.Writer:
        if self._writer is None or self.closed:
            raise ValueError("I/O operation on closed file")
        return self._writer


def _is_end_of_archive() -> bool:
    """The close of fsspec's zip file system ends with a flush, and leaves its file open."""
    return any(it.f_code.co_qualname == "ZipFileSystem.close" for it in callers())


def _warn_unsaved(path: str) -> None:
    warnings.warn(f"{path} was never closed, so it is not saved", UnsavedFileWarning, stacklevel=3)
