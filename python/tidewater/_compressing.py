"""Compressed files that are open for writing."""

import io
import os
import threading
from typing import Any, BinaryIO, cast

from fsspec.compression import compr
from fsspec.core import OpenFile

from ._unwinding import callers, exception_in, is_asked_by_text_wrapper, object_to_silence, unwinding_frame
from ._writing import FileWriter


def request_being_entered() -> OpenFile | None:
    """The result of `fsspec.open` for which `open` is being called, if any. It does not pass its codec on."""
    for frame in callers():
        if frame.f_code is OpenFile.__enter__.__code__:
            request: OpenFile = frame.f_locals["self"]
            return request
        if frame.f_code.co_name not in ("open", "request_being_entered"):
            break
    return None


class Compressing(io.BufferedIOBase):
    """A compressor that closes its file. Most of fsspec's leave that to the garbage collector."""

    def __init__(self, file: FileWriter, codec: str, request: OpenFile | None = None) -> None:
        self._file, self._codec, self._request = file, codec, request
        self._turn, self._process = threading.RLock(), os.getpid()
        self._is_in_call = self._is_cut_short = False
        self._position = 0
        self._compressor: BinaryIO = cast(Any, compr)[codec](file, mode="w")
        if request is not None:
            # It would otherwise put a compressor of its own above this one.
            request.compression = None

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        """Text in UTF-16 gets its byte order mark only if this is so."""
        return is_asked_by_text_wrapper() or self._compressor.seekable()

    def tell(self) -> int:
        return self._position

    def write(self, data: Any) -> int:
        self._give_codec_back()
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
        self._give_codec_back()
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

    def _give_codec_back(self) -> None:
        """The request has been entered by now, and may be entered again."""
        if self._request is not None:
            self._request.compression, self._request = self._codec, None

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
        self._give_codec_back()
        if not (self.closed or self._file.closed):
            self._dealloc_warn(self)
            self.close()

    def _dealloc_warn(self, source: object) -> None:
        self._file._dealloc_warn(source)
