"""fsspec's caches and its mapper, above a file system of ours.

Several of their methods take any error for "not there", an outage too, and nothing that is raised
gets past them. So those methods are replaced. Above any other file system they work as they did.
"""

import os
from collections.abc import Callable
from contextlib import suppress
from functools import partial, wraps
from typing import Any

from fsspec.implementations.cached import (
    CachingFileSystem,
    LocalTempFile,
    SimpleCacheFileSystem,
    WholeFileCacheFileSystem,
)
from fsspec.mapping import FSMap

from ._errors import raise_unless_absent
from ._transaction import CacheTransaction
from ._writing import CachedWriter

_cached_cat = WholeFileCacheFileSystem.cat
_cached_open_many = WholeFileCacheFileSystem.open_many


def _replace(ours: type, layer: type, name: str, method: Callable[..., Any]) -> None:
    original = getattr(layer, name)

    @wraps(original)
    def either(self: Any, *arguments: Any, **options: Any) -> Any:
        return (method if _rests_on(self.fs, ours) else original)(self, *arguments, **options)

    setattr(layer, name, either)


def let_outages_through(ours: type) -> None:
    replace = partial(_replace, ours)
    replace(CachingFileSystem, "exists", lambda fs, path, **_: _type(fs, path) is not None)
    replace(CachingFileSystem, "isdir", lambda fs, path: _type(fs, path) == "directory")
    replace(CachingFileSystem, "isfile", lambda fs, path: _type(fs, path) == "file")
    replace(WholeFileCacheFileSystem, "cat", _cat)
    replace(FSMap, "__delitem__", _delete)
    replace(FSMap, "clear", _clear)


def guard_cached_writes(ours: type) -> None:
    def new(kind: type, fs: Any = None, *_: Any, **__: Any) -> Any:
        return object.__new__(CachedWriter if _rests_on(fs, ours) else kind)

    def transaction(original: type, fs: Any) -> Any:
        return (CacheTransaction if _rests_on(fs, ours) else original)(fs)

    setattr(LocalTempFile, "__new__", new)
    _replace(ours, WholeFileCacheFileSystem, "open_many", _open_many)
    _replace(ours, WholeFileCacheFileSystem, "commit_many", _commit_many)
    _replace(ours, SimpleCacheFileSystem, "pipe_file", _pipe_file)
    for cache in WholeFileCacheFileSystem, SimpleCacheFileSystem:
        setattr(cache, "_open", _joining_transactions(cache._open))
        setattr(cache, "transaction_type", staticmethod(partial(transaction, cache.transaction_type)))


def _joining_transactions(original: Callable[..., Any]) -> Callable[..., Any]:
    """Left alone, `filecache` uploads a transaction's file at its close, and `simplecache` never if its mode is `r+`."""

    @wraps(original)
    def _open(fs: Any, path: str, mode: str = "rb", **options: Any) -> Any:
        file = original(fs, path, mode, **options)
        if isinstance(file, CachedWriter) and fs._intrans:
            file.autocommit = options.get("autocommit", False) or not fs.transaction.is_own()
            if "r" in mode:
                fs.transaction.files.append(file)
        return file

    return _open


def _open_many(fs: Any, wanted: Any, **options: Any) -> Any:
    """Left alone, it ignores a transaction, appends to nothing, and never uploads a file of mode `r+`."""
    if "r" in wanted.mode:
        if "+" in wanted.mode:
            return [fs._open(it.path, wanted.mode, **options) for it in wanted]
        return _cached_open_many(fs, wanted, **options)
    for it in wanted if "a" in wanted.mode else ():
        with suppress(FileNotFoundError):
            fs._open(it.path, "rb").close()
    files = _cached_open_many(fs, wanted, **options)
    if fs._intrans and fs.transaction.is_own():
        for file in files:
            file.autocommit = False
        fs.transaction.files.extend(files)
    return files


def _commit_many(fs: Any, files: list[CachedWriter]) -> None:
    """Left alone, it uploads each file before its close too: without what is buffered, and whatever its mode."""
    fs._cache_size = None
    try:
        for file in files:
            file.close()
    finally:
        for file in files:
            if not file.closed:
                file.discard()
    for file in files:
        if file.autocommit:
            with suppress(FileNotFoundError):
                os.remove(file.fn)


def _pipe_file(fs: Any, path: str, value: Any = None, mode: str = "overwrite", **_: Any) -> None:
    """That of `simplecache` ignores the mode."""
    with fs.open(path, "xb" if mode == "create" else "wb") as file:
        file.write(value)


def _rests_on(fs: Any, ours: type) -> bool:
    while fs is not None and not isinstance(fs, ours):
        fs = getattr(fs, "fs", None)
    return fs is not None


def _type(fs: CachingFileSystem, path: str) -> Any:
    try:
        return fs.info(path)["type"]
    except OSError as error:
        raise_unless_absent(error)
        return None


def _cat(fs: Any, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
    if on_error == "raise":
        return _cached_cat(fs, path, recursive, on_error, **options)
    found = _cached_cat(fs, path, recursive, "return", **options)
    for name, result in list(found.items()) if isinstance(found, dict) else ():
        if isinstance(result, BlockingIOError):
            raise result
        if isinstance(result, Exception) and on_error == "omit":
            del found[name]
    return found


def _delete(mapper: FSMap, key: str) -> None:
    try:
        mapper.fs.rm(mapper._key_to_str(key))
    except (FileNotFoundError, IsADirectoryError, NotADirectoryError) as error:
        raise KeyError(key) from error


def _clear(mapper: FSMap) -> None:
    with suppress(FileNotFoundError):
        mapper.fs.rm(mapper.root, True)
        mapper.fs.makedirs(mapper.root, exist_ok=True)
