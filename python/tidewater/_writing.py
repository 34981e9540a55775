"""Files that are open for writing."""

import errno
import io
import warnings
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, BinaryIO

from fsspec.spec import AbstractBufferedFile

from . import _native
from ._errors import os_error
from ._unwinding import unwinding_frame

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

    from ._filesystem import TidewaterFileSystem

# Shorter writes are gathered, since each call into the client gives up the GIL.
GATHERED_BYTES = 256 << 10


class UnsavedFileWarning(RuntimeWarning):
    """A file was garbage-collected without having been closed, so it was not saved."""


class FileWriter(AbstractBufferedFile):
    """A file that is being written. Nobody sees it until it is saved, whole, by `close`.

    It is not saved if a write failed, if it is closed by a `with` block that raised or by the
    garbage collector, or by any process but the one that opened it.
    """

    loc: int

    def __init__(
        self, fs: "TidewaterFileSystem", path: str, mode: str, autocommit: bool = True
    ) -> None:
        self._writer: _native.Writer | None = fs._client.create(path, replace=mode == "wb")
        self._gathered = bytearray()
        self._failure: OSError | None = None
        self._is_collected = False
        # A file may well be opened and closed within an `__exit__`, to report what went wrong.
        self._opened_in = unwinding_frame()
        super().__init__(fs, path, mode, autocommit=autocommit)

    def write(self, data: "ReadableBuffer") -> int:
        writer = self._check_open()
        if writer.inherited:
            raise os_error(errno.EBADF, self.path, "opened by another process")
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

    def flush(self, force: bool = False) -> None:
        """Does nothing: no part of a file is durable or visible before the whole is."""
        self._check_open()

    def close(self) -> None:
        """Saves the file, or within a transaction leaves that to its end."""
        if not self.closed and self._is_abandoned():
            self.discard()
        elif self.autocommit:
            self.commit()
        elif self._failure:
            self.closed = True
            raise self._failure
        self.closed = True

    def commit(self) -> None:
        """Saves the file, wherever this is called from. Once it has failed, it always fails."""
        if not self.autocommit and not self.closed:
            raise ValueError(f"{self.path} is still open at the end of its transaction")
        writer, self._writer, self._opened_in, self.closed = self._writer, None, None, True
        if self._failure:
            raise self._failure
        if writer:
            self._attempt(lambda: self._save(writer))

    def discard(self) -> None:
        """Closes the file without saving it."""
        self._writer, self._opened_in, self.closed = None, None, True
        self._gathered = bytearray()

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind:
            self.discard()
        else:
            self.close()

    def __del__(self) -> None:
        if not self.closed:
            self._dealloc_warn(self)
            self.discard()

    def _dealloc_warn(self, source: object) -> None:
        """The wrappers of `io` call this when they are collected, and then `close`."""
        was_collected, self._is_collected = self._is_collected, True
        if self._writer and not (was_collected or self._writer.inherited or self._failure):
            message = f"{self.path} was never closed, so it is not saved"
            warnings.warn(message, UnsavedFileWarning, stacklevel=2)

    def _is_abandoned(self) -> bool:
        frame = unwinding_frame()
        if frame is None or frame is self._opened_in:
            return self._is_collected
        if frame.f_code.co_name == "__del__":
            self.__del__()
        return True

    def _send(self, writer: _native.Writer, more: memoryview | None = None) -> None:
        gathered, self._gathered = self._gathered, bytearray()
        if gathered:
            writer.write(gathered)
        if more:
            writer.write(more)

    def _save(self, writer: _native.Writer) -> None:
        self._send(writer)
        writer.save()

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

    def _check_open(self) -> _native.Writer:
        if self._writer is None or self.closed:
            raise ValueError("I/O operation on closed file")
        return self._writer


class Compressing(io.BufferedIOBase):
    """A compressor that closes its file. Most of fsspec's leave that to the garbage collector."""

    def __init__(self, file: FileWriter, compress: Callable[..., BinaryIO]) -> None:
        self._file = file
        self._compressor = compress(file, mode="w")

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        return self._compressor.write(data)

    def close(self) -> None:
        with self._file:
            super().close()
            self._compressor.close()

    def __del__(self) -> None:
        if not self.closed:
            self.close()

    def _dealloc_warn(self, source: object) -> None:
        self._file._dealloc_warn(source)
