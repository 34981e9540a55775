"""fsspec's caches and its mapper, above a file system of ours.

Several of their methods take any error for "not there", an outage too, and nothing that is raised
gets past them. So those methods are replaced. Above any other file system they work as they did.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import partialmethod, wraps
from typing import Any

from fsspec.implementations.cached import (
    CachingFileSystem,
    LocalTempFile,
    WholeFileCacheFileSystem,
    WriteCachedTransaction,
)
from fsspec.mapping import FSMap
from fsspec.transaction import Transaction

from ._errors import raise_unless_absent
from ._writing import CachedWriter

_cached_cat = WholeFileCacheFileSystem.cat
_cached_open = WholeFileCacheFileSystem._open


def let_outages_through(ours: type) -> None:
    def replace(layer: type, name: str, method: Callable[..., Any]) -> None:
        original = getattr(layer, name)

        @wraps(original)
        def either(self: Any, *arguments: Any, **options: Any) -> Any:
            return (method if _rests_on(self.fs, ours) else original)(self, *arguments, **options)

        setattr(layer, name, either)

    replace(CachingFileSystem, "exists", lambda fs, path, **_: _type(fs, path) is not None)
    replace(CachingFileSystem, "isdir", lambda fs, path: _type(fs, path) == "directory")
    replace(CachingFileSystem, "isfile", lambda fs, path: _type(fs, path) == "file")
    replace(WholeFileCacheFileSystem, "cat", _cat)
    replace(FSMap, "__delitem__", _delete)
    replace(FSMap, "clear", _clear)


def guard_cached_writes(ours: type) -> None:
    def new(kind: type, fs: Any = None, *_: Any, **__: Any) -> Any:
        return object.__new__(CachedWriter if _rests_on(fs, ours) else kind)

    setattr(LocalTempFile, "__new__", new)
    setattr(WholeFileCacheFileSystem, "_open", _open)
    for kind in Transaction, WriteCachedTransaction:
        setattr(kind, "complete", partialmethod(_complete, kind.complete))


def _open(fs: Any, path: str, mode: str = "rb", **options: Any) -> Any:
    """`filecache` puts a file into its transaction, but would upload it at its close all the same."""
    file = _cached_open(fs, path, mode, **options)
    if isinstance(file, CachedWriter) and fs._intrans and "r" not in mode:
        file.autocommit = options.get("autocommit", True)
    return file


def _complete(transaction: Any, original: Callable[..., None], commit: bool = True) -> None:
    """A cache would upload files that are still open, and go on serving those that it drops."""
    files = [it for it in transaction.files if isinstance(it, CachedWriter)]
    unclosed = [it.path for it in files if not it.closed]
    if unclosed or not commit:
        for file in files:
            file.discard()
    original(transaction, commit and not unclosed)
    if commit and unclosed:
        raise ValueError(f"{unclosed[0]} is still open at the end of its transaction")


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
