"""Reading through fsspec's `blockcache`, above a file system of ours.

Left alone, it fills one sparse copy from whichever version has the name at each read,
and counts a block as there before it has come.
"""

import hashlib
import mmap
import os
import re
from contextlib import suppress
from typing import Any

from fsspec.caching import BaseCache
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.implementations.cached import CachingFileSystem

from ._layers import replace
from ._reading import FileReader
from ._writing import copy_in, whole_or_not

_cached_open, _pop_from_cache = CachingFileSystem._open, CachingFileSystem.pop_from_cache


def guard_blocks() -> None:
    replace(CachingFileSystem, "_open", _open)
    replace(CachingFileSystem, "pop_from_cache", _pop)


class SparseCopy(BaseCache):
    """Some blocks of one version. Threads and processes share them unlocked, since all write the same bytes.

    The local file has a hash that names the version, a byte for each block that is there, and the blocks.
    A reader of another version puts a new file in its place, and those who have this one mapped keep it.
    """

    def __init__(self, file: FileReader, local: str) -> None:
        super().__init__(file.blocksize, file._fetch_range, file.size)
        version = hashlib.sha256(ascii((file.details, self.blocksize)).encode()).digest()
        self._marks_at, self._blocks_at = len(version), len(version) + self.size // self.blocksize + 1
        with suppress(FileNotFoundError), open(local, "r+b") as copy:
            if copy.read(len(version)) == version:
                self._map = mmap.mmap(copy.fileno(), self._blocks_at + self.size)
                return
        with whole_or_not(local, file.details["mode"] | 0o400) as draft, open(draft.name, "r+b") as copy:
            copy.truncate(self._blocks_at + self.size)
            self._map = mmap.mmap(copy.fileno(), 0)
            self._map.write(version)

    def _fetch(self, start: Any, stop: Any) -> bytes:
        first, last = start // self.blocksize, (stop - 1) // self.blocksize
        marks_at = self._marks_at + first
        for gap in re.finditer(b"\0+", self._map[marks_at : self._marks_at + last + 1]):
            low, high = (min((first + it) * self.blocksize, self.size) for it in gap.span())
            self._map[self._blocks_at + low : self._blocks_at + high] = self.fetcher(low, high)
            self._map[marks_at + gap.start() : marks_at + gap.end()] = b"\1" * len(gap[0])
        return self._map[self._blocks_at + start : self._blocks_at + stop]


def _open(fs: Any, path: str, mode: str = "rb", **options: Any) -> Any:
    if "r" not in mode:
        return _cached_open(fs, path, mode, **options)
    fs._mkcache()
    fs._cache_size, path = None, fs._strip_protocol(path)
    file = fs.fs.open(path, mode, **options | {"cache_type": "none"})
    if isinstance(file, FileReader):
        file.cache = SparseCopy(file, copy_in(fs, path) + ".blocks")
    return compr[get_compression(path, fs.compression)](file, mode=mode)


def _pop(fs: Any, path: str) -> None:
    _pop_from_cache(fs, path)
    with suppress(FileNotFoundError):
        os.remove(copy_in(fs, fs._strip_protocol(path)) + ".blocks")
