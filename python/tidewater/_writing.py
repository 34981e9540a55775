"""Files that are open for writing."""

import errno
import io
import os
import sys
import threading
import uuid
import warnings
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import TYPE_CHECKING, Any, BinaryIO, TypeVar

from fsspec.compression import compr, register_compression
from fsspec.implementations.cached import LocalTempFile
from fsspec.spec import AbstractBufferedFile

from . import _native
from ._errors import note_change, os_error
from ._unwinding import (
    callers,
    cause_of_cached_close,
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
        uploaded_from: "CachedWriter | None" = None,
    ) -> None:
        # A cache may serve its file only once this one is saved, which may be at a transaction's end.
        self.uploaded_from = uploaded_from
        client = fs._writer_of(path)
        self._writer: _native.Writer | None = client.create(path, mode == "wb", source_mode)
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

    def prepare(self) -> bool:
        """Stores all the bytes of a transaction's file. Returns whether it has yet to be saved."""
        return self._in_turn(self._prepare)

    def _prepare(self) -> bool:
        self._check_closed()
        if self._failure:
            raise self._failure
        if writer := self._writer:
            self._confirm_parents()
            self._send(writer)
            writer.finish()
        return writer is not None

    def _commit(self) -> None:
        if not self.autocommit:
            self._check_closed()
        writer, self._writer, self._opened_in, self.closed = self._writer, None, None, True
        if self._failure:
            raise self._failure
        if writer:
            self._attempt(lambda: self._save(writer))
            if self.uploaded_from:
                self.uploaded_from.enter_cache()

    def discard(self) -> None:
        """Closes the file without saving it."""
        self._writer, self._opened_in, self.closed = None, None, True
        self._gathered = bytearray()

    def cancel(self) -> None:
        """Discards the file of a transaction. If its writer has yet to close it, that close fails."""
        if not self.closed:
            self._failure = os_error(errno.ECANCELED, self.path, "its transaction has ended")
        if self.uploaded_from:
            self.uploaded_from.discard()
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


class CachedWriter(LocalTempFile):
    """A file that is written through one of fsspec's caches. Its close uploads it, unless a wrapper is only collected.

    A `__del__` of another kind still saves it: that is how fsspec writes an archive through a cache.

    fsspec writes into the cache's one copy of the path, under its readers and other writers.
    This writes a draft of its own, `fn`, which takes the place of that copy once it has been saved.
    """

    _is_left_open = _is_discarded = _is_cancelled = _is_uploaded = _is_pickled = False

    def __init__(
        self,
        cache: Any,
        path: str,
        draft: str,
        mode: str,
        autocommit: bool,
        options: dict[str, Any],
        seek: int = 0,
    ) -> None:
        self._process = os.getpid()
        self._dying_wrapper: Callable[[], object] = lambda: None
        super().__init__(cache, path, draft, mode, autocommit, seek)
        self.kwargs = options | {"mode": "create"} if "x" in mode else options
        # The copy of a private file stays private.
        with suppress(FileNotFoundError):
            os.chmod(draft, os.stat(draft).st_mode & (os.stat(copy_in(cache, path)).st_mode | 0o700))
        close_compressed_files()

    def __reduce__(self) -> Any:
        """The copy goes on with the same draft."""
        self.fh.flush()
        self._is_pickled, state = True, (self.autocommit, self.kwargs, self.tell())
        return CachedWriter, (self.fs, self.path, self.fn, "r+b", *state)

    def close(self) -> None:
        is_collected = self._dying_wrapper() is not None or is_in_arrow_destructor()
        self._is_left_open = is_collected and not (self.closed or self._is_cancelled)
        if is_collected:
            return
        if self._is_cancelled:
            raise os_error(errno.ECANCELED, self.path, "it has been discarded")
        if not self.closed and self._process != os.getpid():
            raise os_error(errno.EBADF, self.path, "opened by another process")
        if not self.closed and (cause := cause_of_cached_close()):
            self.closed = True
            self.discard()
            raise object_to_silence(cause, self.path)
        super().close()

    def flush(self) -> None:
        self.fh.flush()
        if not self.autocommit and _is_end_of_archive():
            self.close()

    def is_waiting(self) -> bool:
        """Whether the end of its transaction has to upload it."""
        return not (self.autocommit or self._is_discarded or self._is_uploaded)

    def commit(self) -> None:
        if self._is_discarded:
            raise os_error(errno.ECANCELED, self.path, "it has been discarded")
        if self._is_uploaded:
            return
        try:
            self.closed = True
            self.fh.close()
            self.fs.put([self.fn], [self.path], uploaded_from=self, **self.kwargs)
            self._is_uploaded = True
        except BaseException:
            self.discard()
            raise

    @property
    def name(self) -> str:
        """The draft, and once that has been saved, the cache's copy."""
        return str(self.fh.name)

    def enter_cache(self) -> None:
        """The file has been saved, so nothing here may fail its close."""
        with suppress(OSError):
            os.replace(self.fn, copy := copy_in(self.fs, self.path))
            # A `with` block has the local file itself, and may go on by its name.
            setattr(getattr(self.fh, "raw", self.fh), "name", copy)
        self.fs._cache_size = None

    def discard(self) -> None:
        """If its writer has yet to close it, that close fails."""
        self._is_discarded, self._is_cancelled = True, not self.closed
        self.fh.close()
        self._remove_draft()

    def _remove_draft(self) -> None:
        if self._process == os.getpid():
            with suppress(FileNotFoundError):
                os.remove(self.fn)

    def __del__(self) -> None:
        if "fh" not in vars(self) or self._is_pickled:
            return
        self._remove_draft()
        if self._is_left_open:
            self.fh.close()
            _warn_unsaved(self.path)

    def _dealloc_warn(self, source: object) -> None:
        self._dying_wrapper = weakref.ref(source)


def copy_in(cache: Any, path: str) -> str:
    """Where `cache` keeps its copy of `path`."""
    return str(os.path.join(cache.storage[-1], cache._mapper(path)))


def draft_of(copy: str) -> str:
    """A name beside `copy` that nobody else uses, and that no cache serves.

    It ends as `copy` does, since libraries that are given a name choose a format by its extension.
    """
    directory, name = os.path.split(copy)
    # A name has 255 bytes at most, and a character 4.
    return os.path.join(directory, f"draft-{uuid.uuid4().hex}-{name[-50:]}")


@contextmanager
def whole_or_not(copy: str, source_mode: int) -> Iterator[BinaryIO]:
    """For a download. A cache serves whatever is at `copy`: to other threads meanwhile, and after a kill."""
    draft, mode = draft_of(copy), source_mode & 0o777 | 0o200
    try:
        with open(draft, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            yield file
        os.replace(draft, copy)
    except BaseException:
        with suppress(FileNotFoundError):
            os.remove(draft)
        raise


def _is_end_of_archive() -> bool:
    """The close of fsspec's zip file system ends with a flush, and leaves its file open."""
    return any(it.f_code.co_qualname == "ZipFileSystem.close" for it in callers())


def _warn_unsaved(path: str) -> None:
    warnings.warn(f"{path} was never closed, so it is not saved", UnsavedFileWarning, stacklevel=3)


class Compressing(io.BufferedIOBase):
    """A compressor that closes its file. Most of fsspec's leave that to the garbage collector."""

    def __init__(self, file: FileWriter | CachedWriter, compress: Callable[[], BinaryIO]) -> None:
        self._file = file
        self._turn, self._process = threading.RLock(), os.getpid()
        self._is_in_call = self._is_cut_short = False
        self._position, self._starts_file = 0, file.tell() == 0
        self._compressor = compress()

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        """Text in UTF-16 gets its byte order mark only if this is so."""
        return self._starts_file and (is_asked_by_text_wrapper() or self._compressor.seekable())

    def tell(self) -> int:
        return self._position

    def write(self, data: Any) -> int:
        with self._own_turn():
            self._check_idle()
            if self.closed:
                raise ValueError("I/O operation on closed file")
            size = memoryview(data).nbytes  # A wrong type spoils nothing.
            try:
                self._is_in_call = True
                written = self._compressor.write(data)
                self._position += size
                return written
            except BaseException:
                self._is_cut_short = True
                raise
            finally:
                self._is_in_call = False

    def close(self) -> None:
        with self._own_turn():
            self._check_idle()
            self._close()

    def _close(self) -> None:
        with self._file:
            super().close()
            self._compressor.close()
            if self._is_cut_short:
                frame = unwinding_frame()
                raise object_to_silence(exception_in(frame) if frame else None, self._file.path)

    def _own_turn(self) -> "threading.RLock":
        """Threads wait for one another, but not for one that a fork has left behind."""
        if self._process != os.getpid():
            self._turn, self._process = threading.RLock(), os.getpid()
        return self._turn

    def _check_idle(self) -> None:
        """In the middle of a write, the compressor has bytes that the file has not."""
        if self._is_in_call:
            raise RuntimeError(f"reentrant call inside a write of {self._file.path}")

    def __del__(self) -> None:
        if not (self.closed or self._file.closed):
            self._dealloc_warn(self)
            # The file of a cache may have been discarded, and takes no more bytes.
            with suppress(ValueError):
                self.close()

    def _dealloc_warn(self, source: object) -> None:
        self._file._dealloc_warn(source)


def _compress(codec: Callable[..., BinaryIO], file: Any, *arguments: Any, **options: Any) -> Any:
    if isinstance(file, FileWriter | CachedWriter):
        return Compressing(file, partial(codec, file, *arguments, **options))
    return codec(file, *arguments, **options)


def close_compressed_files() -> None:
    """Has each of fsspec's codecs close a file of ours. Other files get the codec as it was."""
    for name, codec in list(compr.items()):
        if name and getattr(codec, "func", None) is not _compress:
            register_compression(name, partial(_compress, codec), [], force=True)
