"""Files that are open for reading."""

import errno
from typing import TYPE_CHECKING, Any

from fsspec.spec import AbstractBufferedFile

from . import _native
from ._errors import PurgedError, os_error, unwrap
from ._swallowing import insisting

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

    from ._filesystem import TidewaterFileSystem

# The client reads far ahead of a run of reads by itself. This only saves calls into it.
BLOCK_BYTES = 64 << 10

# A line is looked for in pieces of this length at first, and then in longer ones.
FIRST_LINE_BYTES = 256


class FileReader(AbstractBufferedFile):
    """A file that is being read. It keeps its bytes whatever happens to its name.

    A read is short only at the end of the file. One that fails leaves the position as it was.
    After a fork or pickling the path is opened again, and must still lead to the same file.
    """

    DEFAULT_BLOCK_SIZE = BLOCK_BYTES
    fs: "TidewaterFileSystem"
    loc: int
    size: int

    def __init__(
        self,
        fs: "TidewaterFileSystem",
        path: str,
        block_size: int | None = None,
        cache_type: str = "readahead",
        cache_options: dict[str, Any] | None = None,
    ) -> None:
        self._reader: _native.Reader | None = unwrap(fs._client.open([path])[0])
        self._info = self._details = self._reader.info()
        self._options = (block_size, cache_type, cache_options)
        super().__init__(fs, path, "rb", block_size, cache_type=cache_type, cache_options=cache_options)
        # fsspec's `blockcache` replaces `cache` by one whose blocks may be of any version that the path has had.
        self._own_cache: Any = self.cache

    def read(self, length: int | None = -1) -> bytes:
        self._check_open()
        rest = max(self.size - self.loc, 0)
        length = rest if length is None or length < 0 else min(int(length), rest)
        fetch = self._fetch_range if self._is_direct(length) else self._own_cache._fetch
        data: bytes = fetch(self.loc, self.loc + length) if length else b""
        if len(data) != length:
            raise os_error(errno.EIO, self.path, f"the {self._own_cache.name} cache lacks these bytes")
        self.loc += length
        return data

    def read1(self, length: int = -1) -> bytes:
        return self.read(self.blocksize if length < 0 else length)

    def readinto(self, buffer: "WriteableBuffer") -> int:
        with memoryview(buffer) as whole, whole.cast("B") as view:
            if not self._is_direct(len(view)):
                return int(super().readinto(view))
            length = self._own_reader().read_into(self.loc, view)
        self.loc += length
        return length

    def readline(self, size: int | None = -1) -> bytes:
        start, line = self.loc, b""
        limit = self.size if size is None or size < 0 else size
        try:
            while piece := self.read(min(max(len(line), FIRST_LINE_BYTES), limit - len(line))):
                head, newline, _ = piece.partition(b"\n")
                line += head + newline
                if newline:
                    break
        finally:
            self.loc = start
        self.loc += len(line)
        return line

    def close(self) -> None:
        self._reader = self._own_cache = None
        super().close()

    def __reduce__(self) -> tuple[Any, ...]:
        self._check_open()
        return type(self), (self.fs, self.path, *self._options), (self._info["id"], self.loc)

    def __setstate__(self, state: tuple[str, int]) -> None:
        file_id, self.loc = state
        self._check_same(self._own_reader(), file_id)

    @insisting
    def _fetch_range(self, start: int, end: int) -> bytes:
        [result] = _native.read_ranges([(self._own_reader(), start, max(end - start, 0))])
        if isinstance(result, OSError) and result.errno == errno.ESTALE:
            raise PurgedError(result.errno, result.strerror, result.filename)
        return unwrap(result)

    def _is_direct(self, length: int) -> bool:
        """Whether to go round the cache, which would only add copies to a long read."""
        return bool(length >= self.blocksize and self._own_cache.name == "readahead")

    def _own_reader(self) -> _native.Reader:
        reader = self._check_open()
        if reader.inherited:
            reader = unwrap(self.fs._client.open([self.path])[0])
            self._check_same(reader, self._info["id"])
            self._reader = reader
        return reader

    def _check_same(self, reader: _native.Reader, file_id: str) -> None:
        if reader.info()["id"] != file_id:
            raise os_error(errno.ESTALE, self.path, "replaced since another process opened it")

    def _check_open(self) -> _native.Reader:
        if self._reader is None:
            raise ValueError("I/O operation on closed file")
        return self._reader
